"""Trains the two towers on the corpus of `text`."""

from array import array
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from typing import Any

import numpy as np
from scipy.sparse import csr_matrix, hstack

from benchmarks.datasets.context import BuildContext, log_progress
from benchmarks.datasets.text import (
    STOP_WORD_COUNT,
    drop_overlapping_passages,
    encode_passages,
    load_passages,
)
from benchmarks.datasets.tower.model import (
    HIDDEN_DIMENSION,
    OUTPUT_DIMENSION,
    ROW_KINDS,
    WORD_DIMENSION,
    WordBags,
    apply_tower,
    compute_norms,
    sample_users,
)

# Shorter passages have too few variants, so a billion sampled ones would contain many duplicates.
MIN_WORDS_PER_PASSAGE = 10
COSINE_TEMPERATURE = 0.07
BATCH_SIZE = 2048
BATCHES_PER_STEP = 10
TOWER_LEARNING_RATE = 0.004
WORD_LEARNING_RATE = 0.1


def load_corpus(context: BuildContext) -> WordBags:
    """Return the distinct content words of each passage of `text`, in corpus order."""
    word_ids, lengths = drop_overlapping_passages(*encode_passages(load_passages(context)))
    passage_word_ids, passage_lengths = array("i"), array("i")
    words: dict[int, None] = {}
    for end, length in zip(np.cumsum(lengths).tolist(), lengths.tolist(), strict=True):
        for word_id in word_ids[end - length : end].tolist():
            if word_id >= STOP_WORD_COUNT:
                words[word_id] = None
        if len(words) >= MIN_WORDS_PER_PASSAGE:
            passage_word_ids.extend(words)
            passage_lengths.append(len(words))
            words = {}
    return WordBags(np.array(passage_word_ids), np.array(passage_lengths))


@dataclass(frozen=True)
class BatchGradients:
    """The mean loss of a batch, and its gradients. The item tower precedes the user tower."""

    loss: float
    tower_gradients: list[np.ndarray]
    pooled_gradients: list[np.ndarray]
    transposed_pooling_matrices: list[csr_matrix]


def compute_gradients(
    corpus: WordBags,
    word_vectors: np.ndarray,
    towers: Sequence[Sequence[np.ndarray]],
    metric: str,
    random: np.random.Generator,
) -> BatchGradients:
    """Sample BATCH_SIZE users and backpropagate their in-batch softmax loss."""
    histories, targets = sample_users(len(corpus.lengths), BATCH_SIZE, random)
    matrices, activations, embeddings = [], [], []
    for tower, passage_indices in zip(towers, (targets, histories), strict=True):
        bags = corpus.merge_bags(passage_indices)
        weights = np.repeat(bags.lengths.astype(np.float32) ** -0.5, bags.lengths)
        matrix = csr_matrix((weights, bags.word_ids, bags.offsets), (BATCH_SIZE, len(word_vectors)))
        pooled = matrix @ word_vectors
        hidden, outputs = apply_tower(tower, pooled)
        norms = compute_norms(outputs) if metric == "cosine" else 1.0
        matrices.append(matrix.T.tocsr())
        activations.append((pooled, hidden, norms))
        embeddings.append(outputs / norms)

    items, users = embeddings
    scale = 1 / COSINE_TEMPERATURE if metric == "cosine" else 1.0
    item_gradient, user_gradient, loss = np.zeros_like(items), np.zeros_like(users), 0.0
    for rows in np.split(np.arange(BATCH_SIZE), 16):
        diagonal = (np.arange(len(rows)), rows)
        logits = (scale * users[rows]) @ items.T
        logits -= logits.max(axis=1, keepdims=True)
        # The lower bound avoids slow subnormal values.
        errors = np.exp(np.clip(logits, -40, 0, out=logits), out=logits)
        errors /= errors.sum(axis=1, keepdims=True)
        loss -= float(np.log(errors[diagonal]).sum()) / BATCH_SIZE
        errors[diagonal] -= 1
        item_gradient += errors.T @ (scale * users[rows])
        user_gradient[rows] = scale * (errors @ items)

    tower_gradients, pooled_gradients = [], []
    for tower, (pooled, hidden, norms), outputs, gradient in zip(
        towers, activations, embeddings, (item_gradient, user_gradient), strict=True
    ):
        if metric == "cosine":
            gradient = (gradient - outputs * (gradient * outputs).sum(axis=1)[:, None]) / norms
        hidden_gradient = (gradient @ tower[2].T) * (hidden > 0)
        tower_gradients += [pooled.T @ hidden_gradient, hidden_gradient.sum(0), hidden.T @ gradient]
        pooled_gradients.append(hidden_gradient @ tower[0].T)
    return BatchGradients(loss, tower_gradients, pooled_gradients, matrices)


def update_word_vectors(
    word_vectors: np.ndarray,
    squared_gradient_sums: np.ndarray,
    transposed_pooling_matrices: Sequence[csr_matrix],
    pooled_gradients: np.ndarray,
    learning_rate: float,
    words: slice,
) -> None:
    """Apply one step of row-wise Adagrad to word_vectors[words]."""
    gradient = hstack([matrix[words] for matrix in transposed_pooling_matrices]) @ pooled_gradients
    squared_gradient_sums[words] += np.einsum("ij,ij->i", gradient, gradient) / WORD_DIMENSION
    gradient *= (learning_rate / np.sqrt(squared_gradient_sums[words]))[:, None]
    word_vectors[words] -= gradient


def train_model(
    corpus: WordBags, metric: str, step_count: int, seed: int, job_count: int
) -> dict[str, Any]:
    """Train the word vectors with Adagrad and the towers with Adam; return the model's arrays."""
    random = np.random.default_rng(seed)

    def sample_weights(deviation: float, *shape: int) -> np.ndarray:
        return deviation * random.standard_normal(shape, np.float32)

    word_counts = np.bincount(corpus.word_ids)
    word_vectors = sample_weights(0.1, len(word_counts), WORD_DIMENSION)
    squared_gradient_sums = np.full(len(word_counts), 1e-8, np.float32)
    towers = [
        [
            sample_weights(WORD_DIMENSION**-0.5, WORD_DIMENSION, HIDDEN_DIMENSION),
            np.zeros(HIDDEN_DIMENSION, np.float32),
            sample_weights(HIDDEN_DIMENSION**-0.5, HIDDEN_DIMENSION, OUTPUT_DIMENSION),
        ]
        for _ in ROW_KINDS
    ]
    parameters = towers[0] + towers[1]
    moments = [(np.zeros_like(parameter), np.zeros_like(parameter)) for parameter in parameters]
    # Ranges of words whose updates take about the same time.
    costs = np.cumsum(word_counts + word_counts.mean())
    starts = np.searchsorted(costs, np.linspace(0, costs[-1], BATCHES_PER_STEP, endpoint=False))
    word_ranges = list(map(slice, starts, [*starts[1:], len(word_counts)]))
    compute_batch = partial(compute_gradients, corpus, word_vectors, towers, metric)
    with ThreadPoolExecutor(job_count) as pool:
        for step in range(1, step_count + 1):
            seeds = [(seed, step, index) for index in range(BATCHES_PER_STEP)]
            batches = list(pool.map(compute_batch, map(np.random.default_rng, seeds)))
            rate_factor = min(1.0, step / 10, 2 * (step_count + 1 - step) / step_count)
            for index, (parameter, (mean, variance)) in enumerate(
                zip(parameters, moments, strict=True)
            ):
                gradient = sum(batch.tower_gradients[index] for batch in batches)
                mean += 0.1 * (gradient - mean)
                variance += 0.01 * (gradient**2 - variance)
                deviation = np.sqrt(variance / (1 - 0.99**step)) + 1e-8
                parameter -= rate_factor * TOWER_LEARNING_RATE / (1 - 0.9**step) * mean / deviation
            update_range = partial(
                update_word_vectors,
                word_vectors,
                squared_gradient_sums,
                [matrix for batch in batches for matrix in batch.transposed_pooling_matrices],
                np.concatenate([part for batch in batches for part in batch.pooled_gradients]),
                rate_factor * WORD_LEARNING_RATE,
            )
            list(pool.map(update_range, word_ranges))
            if step == 1 or step % 50 == 0:
                log_progress(f"step {step}: loss {np.mean([batch.loss for batch in batches]):.3f}")
    return {
        "metric": np.array(metric),
        "word_ids": corpus.word_ids,
        "lengths": corpus.lengths,
        "word_vectors": word_vectors.astype(np.float16),
        **{
            f"{kind}_{index}": parameter
            for kind, tower in zip(ROW_KINDS, towers, strict=True)
            for index, parameter in enumerate(tower)
        },
    }
