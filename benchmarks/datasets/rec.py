"""Matrix-factorization embeddings for inner-product search.

Alternating least squares factorizes the corpus of `text`, with words as users and sentences as
items. The item factors are the base vectors, and the user factors the queries.
"""

import numpy as np
from implicit.als import AlternatingLeastSquares
from implicit.nearest_neighbours import bm25_weight
from scipy.sparse import csr_matrix

from benchmarks.datasets.context import BuildContext
from benchmarks.datasets.splits import QUERY_COUNT, RANDOM_SEED, Splits
from benchmarks.datasets.text import (
    STOP_WORD_COUNT,
    drop_overlapping_passages,
    encode_passages,
    load_passages,
)

DIMENSION = 64
MIN_WORDS_PER_SENTENCE = 3


def load_occurrences(context: BuildContext) -> csr_matrix:
    """Return the binary [word, sentence] matrix of the corpus."""
    word_ids, lengths = drop_overlapping_passages(*encode_passages(load_passages(context)))
    sentence_ids = np.repeat(np.arange(len(lengths)), lengths)
    matrix = csr_matrix((np.ones(len(word_ids), np.float32), (word_ids, sentence_ids))).sign()
    matrix = matrix[STOP_WORD_COUNT:]
    matrix = matrix[:, matrix.getnnz(axis=0) >= MIN_WORDS_PER_SENTENCE]
    return matrix[matrix.getnnz(axis=1) > 0]


def build_splits(context: BuildContext) -> Splits:
    """Return the shuffled factors of the corpus."""
    confidences = 5 * bm25_weight(load_occurrences(context).T, K1=100, B=0.8).T.tocsr()
    model = AlternatingLeastSquares(
        DIMENSION,
        regularization=0.05,
        iterations=10,
        random_state=1,
        num_threads=context.job_count,
        use_gpu=False,
    )
    model.fit(confidences)
    random = np.random.default_rng(RANDOM_SEED)
    items, users = random.permutation(model.item_factors), random.permutation(model.user_factors)
    return Splits(items, users[:QUERY_COUNT], users[QUERY_COUNT:], is_inner_product=True)
