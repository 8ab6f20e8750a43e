"""The inputs and the forward pass of the two towers."""

from __future__ import annotations

from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property

import numpy as np

WORD_DIMENSION = 128
HIDDEN_DIMENSION = 256
OUTPUT_DIMENSION = 64
ROW_KINDS = ("items", "queries")

HISTORY_LENGTH = 8
# Concentration of the Chinese restaurant process; 0.5 gives a mean of 2.0 interests per user.
INTEREST_CONCENTRATION = 0.5
# Mean distance, in passages, between an interest and its history items.
INTEREST_WIDTH = 6.0


@dataclass(frozen=True)
class WordBags:
    """The concatenated word ids of several bags of words, and the word count of each bag."""

    word_ids: np.ndarray
    lengths: np.ndarray

    @cached_property
    def offsets(self) -> np.ndarray:
        """The index in word_ids of each bag's first word, followed by len(word_ids)."""
        return np.concatenate([[0], np.cumsum(self.lengths, dtype=np.int64)])

    def merge_bags(self, bag_indices: np.ndarray) -> WordBags:
        """Return one bag for each row of bag_indices, with the words of the bags in that row."""
        indices = bag_indices.ravel()
        lengths = self.lengths[indices]
        shifts = self.offsets[indices] - (np.cumsum(lengths) - lengths)
        positions = np.repeat(shifts, lengths) + np.arange(lengths.sum())
        return WordBags(self.word_ids[positions], lengths.reshape(bag_indices.shape).sum(axis=1))


def sample_users(
    passage_count: int, user_count: int, random: np.random.Generator
) -> tuple[np.ndarray, np.ndarray]:
    """Return the passage indices of each user's history, and that of a target outside it."""
    users = np.arange(user_count)
    interests = random.integers(passage_count, size=(user_count, HISTORY_LENGTH))
    for column in range(1, HISTORY_LENGTH):
        source = (random.random(user_count) * (column + INTEREST_CONCENTRATION)).astype(np.int64)
        interests[:, column] = interests[users, np.minimum(source, column)]
    # Odd distances keep the target, which is at distance 0, out of the history.
    distances = 2 * np.floor(random.laplace(0, INTEREST_WIDTH / 2, interests.shape)) + 1
    targets = interests[users, random.integers(HISTORY_LENGTH, size=user_count)]
    return (interests + distances.astype(np.int64)) % passage_count, targets[:, None]


def apply_tower(tower: Sequence[np.ndarray], pooled: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Return hidden activations and outputs; tower is (hidden weights, bias, output weights)."""
    hidden = pooled @ tower[0]
    hidden += tower[1]
    np.maximum(hidden, np.zeros(HIDDEN_DIMENSION, np.float32), out=hidden)
    return hidden, hidden @ tower[2]


def compute_norms(vectors: np.ndarray) -> np.ndarray:
    """Return the L2 norms of the rows of vectors as a column of positive values."""
    norms: np.ndarray = np.sqrt(np.einsum("ij,ij->i", vectors, vectors))
    return norms.clip(min=1e-12)[:, None]
