"""64-d unit-length embeddings of the English sentences in Debian packages."""

import gzip
import html
import re
import zlib
from array import array
from collections import Counter
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import numpy as np

from benchmarks.datasets.context import (
    BASE_BLOCK_SIZE,
    BuildContext,
    create_process_pool,
    log_progress,
)
from benchmarks.datasets.debian_packages import PackageSource, fetch_source_files
from benchmarks.datasets.splits import Splits, split_pool

DICTIONARY_PACKAGES = ("dict-gcide", "dict-wn", "dict-foldoc", "dict-jargon", "dict-devil")
SWORD_PACKAGES = (
    "sword-text-kjv",
    "sword-text-web",
    "sword-comm-mhcc",
    "sword-comm-tdavid",
    "sword-comm-scofield",
)
HTML_PACKAGES = (
    "anarchism", "casacore-doc", "clang-14-doc", "cmake-doc", "cppreference-doc-en-html",
    "db5.3-doc", "derby-doc", "dpdk-doc", "erlang-doc", "exim4-doc-html", "gap-doc", "ghc-doc",
    "gimp-help-en", "git-doc", "grass-doc", "groovy-doc", "libace-doc", "libboost1.81-doc",
    "libdeal.ii-doc", "libgtkmm-3.0-doc", "libreoffice-help-en-us", "linux-doc-6.1", "llvm-14-doc",
    "maxima-doc", "octave-doc", "openjdk-17-doc", "pike8.0-doc", "postgresql-doc-15",
    "python-astropy-doc", "python-django-doc", "python-pandas-doc", "python-scipy-doc",
    "python-sklearn-doc", "python-sqlalchemy-doc", "python-statsmodels-doc", "python-sympy-doc",
    "python3.11-doc", "qtbase5-doc-html", "racket-doc", "rust-doc", "sagemath-doc", "singular-doc",
    "sqlite3-doc", "twisted-doc", "wx3.2-doc",
)  # fmt: skip
SWORD_MODULE_PATTERN = r"\.[bc]zz$"
# Excludes source code listings and indexes, which repeat the text of other pages.
HTML_PATTERN = r"^(?!.*(/_modules/|/src/|genindex|/index-files/)).*\.html(\.gz)?$"
TEXT_SOURCES = (
    *(PackageSource(name, r"\.dict\.dz$") for name in DICTIONARY_PACKAGES),
    *(PackageSource(name, SWORD_MODULE_PATTERN) for name in SWORD_PACKAGES),
    *(PackageSource(name, HTML_PATTERN) for name in HTML_PACKAGES),
    PackageSource("debian-handbook", r"/en-US/.*\.html$"),
    PackageSource("fortunes", r"/games/fortunes/[a-z-]+$"),
    PackageSource("perl-doc", r"\.pod$"),
)
TEXT_DIMENSION = 64
WORD_VECTOR_DIMENSION = 128
VOCABULARY_SIZE = 100_000
# The recommender datasets omit this many of the most frequent words.
STOP_WORD_COUNT = 200
CONTEXT_WORD_COUNT = 4096
CONTEXT_WINDOW_RADIUS = 5
CONTEXT_SMOOTHING = 0.75
SIF_SMOOTHING = 1e-2
SHINGLE_WORD_COUNT = 4
MIN_NEW_SHINGLE_FRACTION = 0.4
PASSAGE_BLOCK_SIZE = 32768
MIN_PASSAGE_WORD_COUNT = 5
MAX_PASSAGE_WORD_COUNT = 60
MIN_LETTER_FRACTION = 0.7
FUNCTION_WORDS = frozenset(
    "the of and to a an in is are was be that this it for with as by on or from not".split()  # noqa: SIM905
)
NON_PROSE_ELEMENT_REGEX = re.compile(
    r"<(script|style|pre|head)\b.*?</\1>", re.DOTALL | re.IGNORECASE
)
BLOCK_TAG_REGEX = re.compile(
    r"</?(?:p|div|li|dd|dt|td|th|h[1-6]|title|verse|note|blockquote)\b[^>]*>", re.IGNORECASE
)
TAG_REGEX = re.compile(r"<[^>]*>")
# Etymologies, source labels and pronunciations in dictd entries.
DICTIONARY_MARKUP_REGEX = re.compile(r"\[[^\[\]]*\]|\\[^\\\n]*\\")
PASSAGE_BOUNDARY_REGEX = re.compile(r"\n\s*\n|[.!?][\"')\u201d]*\s+(?![a-z\s])|;\s+(?=\")")
WORD_REGEX = re.compile(r"[a-z]{2,}|\b[ai]\b")


@dataclass(frozen=True)
class PassageBlock:
    """Concatenated word ids of consecutive passages and the word count of each passage."""

    word_ids: np.ndarray
    lengths: np.ndarray


def read_plain_text(path: Path) -> str:
    """Decompress path and remove its markup; blank lines separate the paragraphs."""
    data = path.read_bytes()
    is_sword_module = re.search(SWORD_MODULE_PATTERN, path.name) is not None
    if path.suffix in (".gz", ".dz"):
        data = gzip.decompress(data)
    elif is_sword_module:
        data = b"\n\n".join(decompress_zlib_streams(data))
    text = data.decode("utf-8", "replace")
    if path.suffix == ".dz":
        return DICTIONARY_MARKUP_REGEX.sub("\n\n", text)
    if is_sword_module or ".html" in path.suffixes:
        text = BLOCK_TAG_REGEX.sub("\n\n", NON_PROSE_ELEMENT_REGEX.sub("\n\n", text))
        return html.unescape(TAG_REGEX.sub("", text))
    return text


def decompress_zlib_streams(data: bytes) -> Iterator[bytes]:
    """Yield the contents of the concatenated, possibly padded zlib streams in data."""
    while (offset := data.find(b"\x78\x9c")) >= 0:
        decompressor = zlib.decompressobj()
        try:
            yield decompressor.decompress(data[offset:])
            data = decompressor.unused_data
        except zlib.error:
            # The header bytes occurred in padding.
            data = data[offset + 1 :]


def extract_passages(path: Path) -> list[str]:
    """Return the English sentences in path as lowercase, space-separated words."""
    passages = []
    for sentence in PASSAGE_BOUNDARY_REGEX.split(read_plain_text(path)):
        words = WORD_REGEX.findall(sentence.lower())
        if len(words) < MIN_PASSAGE_WORD_COUNT or FUNCTION_WORDS.isdisjoint(words):
            continue
        if sum(map(len, words)) < MIN_LETTER_FRACTION * sum(map(len, sentence.split())):
            continue
        part_count = -(-len(words) // MAX_PASSAGE_WORD_COUNT)
        for part in range(part_count):
            start, end = (len(words) * index // part_count for index in (part, part + 1))
            passages.append(" ".join(words[start:end]))
    return list(dict.fromkeys(passages))


def encode_passages(passages: Sequence[str]) -> tuple[np.ndarray, np.ndarray]:
    """Return the concatenated word ids of passages and the word count of each passage.

    Word ids are frequency ranks. Out-of-vocabulary words are dropped, and of the
    passages with the same set of word ids only the first is kept.
    """
    word_counts: Counter[str] = Counter()
    for passage in passages:
        word_counts.update(passage.split())
    ranked_words = word_counts.most_common(VOCABULARY_SIZE)
    vocabulary = {word: rank for rank, (word, _) in enumerate(ranked_words)}
    word_ids = array("i")
    lengths = array("i")
    seen_word_sets: set[bytes] = set()
    for passage in passages:
        passage_word_ids = [vocabulary[word] for word in passage.split() if word in vocabulary]
        word_set = sorted(set(passage_word_ids))
        key = array("i", word_set).tobytes()
        if len(word_set) >= MIN_PASSAGE_WORD_COUNT and key not in seen_word_sets:
            seen_word_sets.add(key)
            word_ids.extend(passage_word_ids)
            lengths.append(len(passage_word_ids))
    return np.array(word_ids), np.array(lengths)


def drop_overlapping_passages(
    word_ids: np.ndarray, lengths: np.ndarray
) -> tuple[np.ndarray, np.ndarray]:
    """Keep passages in which at least MIN_NEW_SHINGLE_FRACTION of the shingles first occur."""
    passage_indices = np.repeat(np.arange(len(lengths), dtype=np.int32), lengths)
    shingle_count = len(word_ids) - SHINGLE_WORD_COUNT + 1
    hashes = np.zeros(shingle_count, np.uint64)
    for offset in range(SHINGLE_WORD_COUNT):
        hashes *= np.uint64(0x9E3779B97F4A7C15)
        hashes += word_ids[offset : offset + shingle_count].astype(np.uint64)
    is_within_passage = passage_indices[:shingle_count] == passage_indices[-shingle_count:]
    _, first_indices = np.unique(hashes[is_within_passage], return_index=True)
    first_passage_indices = passage_indices[:shingle_count][is_within_passage][first_indices]
    new_shingle_counts = np.bincount(first_passage_indices, minlength=len(lengths))
    is_kept = new_shingle_counts >= MIN_NEW_SHINGLE_FRACTION * (lengths - SHINGLE_WORD_COUNT + 1)
    return word_ids[is_kept[passage_indices]], lengths[is_kept]


def split_passage_blocks(word_ids: np.ndarray, lengths: np.ndarray) -> list[PassageBlock]:
    """Split the output of encode_passages into blocks of PASSAGE_BLOCK_SIZE passages."""
    boundaries = np.arange(PASSAGE_BLOCK_SIZE, len(lengths), PASSAGE_BLOCK_SIZE)
    word_id_blocks = np.split(word_ids, np.cumsum(lengths)[boundaries - 1])
    return list(map(PassageBlock, word_id_blocks, np.split(lengths, boundaries)))


def count_cooccurrences(block: PassageBlock) -> tuple[np.ndarray, np.ndarray]:
    """Return flat (word, context word) matrix indices and their counts in block."""
    passage_indices = np.repeat(np.arange(len(block.lengths)), block.lengths)
    index_blocks = []
    for distance in range(1, CONTEXT_WINDOW_RADIUS + 1):
        is_same_passage = passage_indices[distance:] == passage_indices[:-distance]
        left_ids = block.word_ids[:-distance][is_same_passage]
        right_ids = block.word_ids[distance:][is_same_passage]
        for word_ids, context_ids in ((left_ids, right_ids), (right_ids, left_ids)):
            is_context = context_ids < CONTEXT_WORD_COUNT
            index_blocks.append(word_ids[is_context] * CONTEXT_WORD_COUNT + context_ids[is_context])
    return np.unique(np.concatenate(index_blocks), return_counts=True)


def normalize_rows(vectors: np.ndarray) -> np.ndarray:
    """Scale the rows of vectors to unit L2 norm in place and return vectors."""
    vectors /= np.maximum(np.sqrt(np.einsum("ij,ij->i", vectors, vectors)), 1e-12)[:, None]
    return vectors


def compute_truncated_svd(
    matrix: np.ndarray, rank: int, pool: ThreadPoolExecutor
) -> tuple[np.ndarray, np.ndarray]:
    """Return U * S and S for the rank largest singular values of matrix."""
    blocks = np.split(matrix, range(BASE_BLOCK_SIZE, len(matrix), BASE_BLOCK_SIZE))
    gram_matrix = np.zeros((matrix.shape[1], matrix.shape[1]))
    for product in pool.map(lambda block: block.T @ block, blocks):
        gram_matrix += product
    eigenvalues, eigenvectors = np.linalg.eigh(gram_matrix)
    basis = eigenvectors[:, ::-1][:, :rank].astype(np.float32)
    # Eigenvector signs are arbitrary; make the largest component of each positive.
    basis *= np.sign(basis[np.abs(basis).argmax(axis=0), np.arange(rank)])
    projection = np.concatenate(list(pool.map(lambda block: block @ basis, blocks)))
    return projection, np.sqrt(eigenvalues[::-1][:rank]).astype(np.float32)


def train_word_vectors(blocks: Sequence[PassageBlock], pool: ThreadPoolExecutor) -> np.ndarray:
    """Return unit word vectors from the SVD of the positive pointwise mutual information matrix."""
    matrix = np.zeros((VOCABULARY_SIZE, CONTEXT_WORD_COUNT), np.float32)
    for flat_indices, counts in pool.map(count_cooccurrences, blocks):
        matrix.reshape(-1)[flat_indices] += counts
    context_weights = np.maximum(matrix.sum(axis=0, dtype=np.float64), 1) ** CONTEXT_SMOOTHING
    matrix /= np.maximum(matrix.sum(axis=1, keepdims=True), 1)
    matrix /= (context_weights / context_weights.sum()).astype(np.float32)
    np.log(np.maximum(matrix, 1, out=matrix), out=matrix)
    projection, singular_values = compute_truncated_svd(matrix, WORD_VECTOR_DIMENSION, pool)
    return normalize_rows(projection / singular_values)


def embed_passages(word_vectors: np.ndarray, block: PassageBlock) -> np.ndarray:
    """Return the normalized sum of word_vectors over each passage in block."""
    offsets = np.cumsum(block.lengths) - block.lengths
    embeddings = np.zeros((len(block.lengths), word_vectors.shape[1]), np.float32)
    for position in range(block.lengths.max()):
        rows = np.flatnonzero(block.lengths > position)
        embeddings[rows] += word_vectors[block.word_ids[offsets[rows] + position]]
    return normalize_rows(embeddings)


def load_passages(context: BuildContext) -> list[str]:
    """Return the distinct passages of TEXT_SOURCES in a deterministic order."""
    paths = fetch_source_files(TEXT_SOURCES, context)
    with create_process_pool(context.job_count) as pool:
        passage_lists = pool.map(extract_passages, paths, chunksize=16)
        return list(dict.fromkeys(passage for passages in passage_lists for passage in passages))


def build_splits(context: BuildContext) -> Splits:
    """Return unit-length sentence embeddings with smooth inverse frequency (SIF) weighting."""
    word_ids, lengths = drop_overlapping_passages(*encode_passages(load_passages(context)))
    log_progress(f"encoded {len(lengths)} passages with {len(word_ids)} words")
    blocks = split_passage_blocks(word_ids, lengths)
    word_probabilities = np.bincount(word_ids, minlength=VOCABULARY_SIZE) / len(word_ids)
    with ThreadPoolExecutor(context.job_count) as pool:
        word_vectors = train_word_vectors(blocks, pool)
        log_progress(f"trained {len(word_vectors)} word vectors")
        word_vectors *= (SIF_SMOOTHING / (SIF_SMOOTHING + word_probabilities))[:, None]
        embeddings = np.concatenate(list(pool.map(partial(embed_passages, word_vectors), blocks)))
        embeddings -= embeddings.mean(axis=0, dtype=np.float64).astype(np.float32)
        projection, _ = compute_truncated_svd(embeddings, TEXT_DIMENSION, pool)
    return split_pool(normalize_rows(projection))
