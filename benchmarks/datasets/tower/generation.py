"""Generates rows from a trained model. It needs only NumPy."""

from dataclasses import dataclass
from functools import cache
from pathlib import Path

import numpy as np

from benchmarks.datasets.tower.model import (
    OUTPUT_DIMENSION,
    ROW_KINDS,
    WordBags,
    apply_tower,
    compute_norms,
    sample_users,
)

JUMP_PROBABILITY = 0.7
# Maximum length of a jump, in occurrences of the current word.
JUMP_RADIUS = 4

BLOCK_ROW_COUNT = 8192
EMBEDDING_ROW_COUNT = 512


@dataclass(frozen=True)
class TowerOptions:
    """Everything besides its kind and index that determines a row."""

    model_path: Path
    seed: int = 1
    # Under ip, leaves the items uncentered, as the model outputs them.
    keep_mean: bool = False
    # Under ip, scales each item by an untrained log-normal factor that models popularity.
    norm_sigma: float = 0


class PassageSampler:
    """A Markov chain whose states are word occurrences, sorted by word and corpus position."""

    def __init__(self, corpus: WordBags) -> None:
        state_count = len(corpus.word_ids)
        keys = np.sort(corpus.word_ids.astype(np.int64) << 32 | np.arange(state_count))
        positions = keys & 0xFFFFFFFF
        states = np.empty(state_count, np.int32)
        states[positions] = np.arange(state_count)
        first_states = states[corpus.offsets[:-1]]
        # A passage's last word is followed by its first, so the transitions are a permutation.
        next_states = np.roll(states, -1)
        next_states[corpus.offsets[1:] - 1] = first_states
        self.lengths = corpus.lengths.astype(np.int16)
        self.transitions = np.stack([(keys >> 32).astype(np.int32), next_states[positions]], axis=1)

    def sample_passages(self, row_count: int, random: np.random.Generator) -> WordBags:
        """Return the distinct words of walks from random states, with real lengths."""
        states = random.integers(len(self.transitions), size=row_count)
        lengths = np.sort(random.choice(self.lengths, row_count))[::-1]
        words = np.full((row_count, lengths[0]), -1, np.int32)
        for column in range(lengths[0]):
            states = states[: np.count_nonzero(lengths > column)]
            jumps = random.integers(-JUMP_RADIUS, JUMP_RADIUS, len(states), np.int32)
            jumps += jumps >= 0
            jumps *= random.random(len(states), np.float32) < JUMP_PROBABILITY
            current = self.transitions.take(states, 0)
            proposed = self.transitions.take(states + jumps, 0, mode="wrap")
            words[: len(states), column] = current[:, 0]
            states = np.where(proposed[:, 0] == current[:, 0], proposed[:, 1], current[:, 1])
        words.sort(axis=1)
        is_kept = words >= 0
        is_kept[:, 1:] &= words[:, 1:] != words[:, :-1]
        return WordBags(words[is_kept], np.count_nonzero(is_kept, axis=1))


def pool_words(word_vectors: np.ndarray, bags: WordBags, rows: np.ndarray) -> np.ndarray:
    """Return sum / sqrt(length) of the word vectors of each bag in rows, which is longest first."""
    lengths, offsets = bags.lengths[rows], bags.offsets[rows]
    pooled: np.ndarray = word_vectors.take(bags.word_ids[offsets], 0)
    for column in range(1, lengths[0]):
        row_count = np.count_nonzero(lengths > column)
        pooled[:row_count] += word_vectors.take(bags.word_ids[offsets[:row_count] + column], 0)
    pooled /= np.sqrt(lengths.astype(np.float32))[:, None]
    return pooled


def create_block_random(seed: int, stream_index: int, block_index: int) -> np.random.Generator:
    """Return a random number generator that is independent for each combination of arguments."""
    spawn_key = (stream_index, block_index)
    return np.random.default_rng(np.random.SeedSequence(seed, spawn_key=spawn_key))


class RowGenerator:
    """Generates the embeddings of one kind of row in independent blocks of BLOCK_ROW_COUNT."""

    def __init__(self, options: TowerOptions, kind: str) -> None:
        with np.load(options.model_path) as arrays:
            self.metric = str(arrays["metric"])
            self.corpus = WordBags(arrays["word_ids"], arrays["lengths"])
            self.word_vectors = arrays["word_vectors"].astype(np.float32)
            self.tower = [arrays[f"{kind}_{index}"] for index in range(3)]
        self.kind = kind
        self.seed = options.seed
        self.norm_sigma = options.norm_sigma
        if kind == "items":
            self.sampler = PassageSampler(self.corpus)
        # Neither the loss nor a ranking by inner product depends on a common offset of the items.
        self.offset = np.zeros(OUTPUT_DIMENSION, np.float32)
        if self.metric == "ip" and kind != "queries" and not options.keep_mean:
            sample = self.corpus.merge_bags(np.arange(0, len(self.corpus.lengths), 32)[:, None])
            self.offset[:] = self.embed_bags(sample).mean(axis=0, dtype=np.float64)

    def sample_bags(self, block_index: int) -> WordBags:
        """Return the tower's inputs for the rows of block block_index."""
        random = create_block_random(self.seed, ROW_KINDS.index(self.kind), block_index)
        if self.kind == "items":
            return self.sampler.sample_passages(BLOCK_ROW_COUNT, random).merge_bags(
                random.permutation(BLOCK_ROW_COUNT)[:, None]
            )
        histories, _ = sample_users(len(self.corpus.lengths), BLOCK_ROW_COUNT, random)
        return self.corpus.merge_bags(histories)

    def embed_bags(self, bags: WordBags) -> np.ndarray:
        """Return the tower's output for each of bags."""
        order = np.argsort(-bags.lengths.astype(np.int16), kind="stable")
        vectors = np.empty((len(order), OUTPUT_DIMENSION), np.float32)
        for start in range(0, len(order), EMBEDDING_ROW_COUNT):
            rows = order[start : start + EMBEDDING_ROW_COUNT]
            vectors[rows] = apply_tower(self.tower, pool_words(self.word_vectors, bags, rows))[1]
        return vectors

    def generate_block(self, block_index: int) -> np.ndarray:
        """Return the float32 rows of the block that starts at block_index * BLOCK_ROW_COUNT."""
        vectors = self.embed_bags(self.sample_bags(block_index)) - self.offset
        if self.norm_sigma and self.kind != "queries":
            random = create_block_random(self.seed, len(ROW_KINDS), block_index)
            vectors *= random.lognormal(0, self.norm_sigma, (len(vectors), 1)).astype(np.float32)
        return vectors / compute_norms(vectors) if self.metric == "cosine" else vectors

    def generate_rows(self, rows: range) -> np.ndarray:
        """Return the float32 rows with the consecutive indices in rows."""
        block_indices = range(rows.start // BLOCK_ROW_COUNT, -(-rows.stop // BLOCK_ROW_COUNT))
        vectors = np.concatenate([self.generate_block(index) for index in block_indices])
        return vectors[rows.start % BLOCK_ROW_COUNT :][: len(rows)]


@cache
def load_generator(options: TowerOptions, kind: str) -> RowGenerator:
    """Return a generator whose model is loaded once in each process."""
    return RowGenerator(options, kind)


def generate_rows(options: TowerOptions, kind: str, rows: range) -> np.ndarray:
    """Return the float32 rows of kind, one of ROW_KINDS, with the consecutive indices in rows."""
    return load_generator(options, kind).generate_rows(rows)
