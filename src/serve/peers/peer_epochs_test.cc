#include "serve/peers/peer_epochs.h"

#include <chrono>

#include <gtest/gtest.h>

namespace flashvec {
namespace {

TEST(PeerEpochsTest, ANodeIsStaleOnlyIfItStaysBehindAPeer) {
  PeerEpochs epochs;
  IndexView index{.name = "items", .epoch = 5};
  const TimePoint later = Clock::now() + std::chrono::hours(1);

  epochs.RecordPeerEpoch(index, 5);
  EXPECT_FALSE(epochs.IsStale(index, later));

  const TimePoint observation_time = Clock::now();
  epochs.RecordPeerEpoch(index, 7);
  EXPECT_FALSE(epochs.IsStale(index, observation_time));
  EXPECT_TRUE(epochs.IsStale(index, later));
  EXPECT_FALSE(epochs.IsStale({.name = "other"}, later));

  index.epoch = 7;
  EXPECT_FALSE(epochs.IsStale(index, later));
}

}  // namespace
}  // namespace flashvec
