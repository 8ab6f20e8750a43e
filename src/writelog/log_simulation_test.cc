#include "writelog/testing/log_simulation.h"

#include <cstdlib>
#include <iostream>

#include <absl/strings/numbers.h>
#include <gtest/gtest.h>

namespace flashvec {
namespace {

using enum PlantedLogBug;

TEST(LogSimulationTest, KeepsTheInvariants) {
  uint64_t seed_count = 100;
  if (const char* text = std::getenv("FLASHVEC_SIMULATION_SEEDS")) {
    ASSERT_TRUE(absl::SimpleAtoi(text, &seed_count));
  }
  LogSimulationResult total;
  for (uint64_t seed = 0; seed < seed_count; ++seed) {
    const LogSimulationResult result = RunLogSimulation(seed);
    ASSERT_EQ(result.violation, "") << "seed " << seed;
    total.acknowledged_count += result.acknowledged_count;
    total.repeated_count += result.repeated_count;
    total.delivered_count += result.delivered_count;
    total.recreated_key_count += result.recreated_key_count;
  }
  std::cout << total.acknowledged_count << " acknowledged, " << total.repeated_count
            << " repeated, " << total.delivered_count << " delivered, " << total.recreated_key_count
            << " recreated keys\n";
  EXPECT_GT(total.repeated_count, seed_count);
  EXPECT_GT(total.delivered_count, seed_count);
  EXPECT_GT(total.recreated_key_count, seed_count / 10);
}

TEST(LogSimulationTest, IsDeterministic) { EXPECT_EQ(RunLogSimulation(7), RunLogSimulation(7)); }

TEST(LogSimulationTest, FindsEachPlantedBug) {
  for (const PlantedLogBug bug : {kUnconditionalWrite, kConflictIsSuccess, kTimeoutIsSuccess,
                                  kWriterIgnoresTrimming, kReaderIgnoresTrimming, kOutageIsEndOfLog,
                                  kNewLeaderForgetsRequests, kTrimmingForgetsRequests}) {
    std::string violation;
    uint64_t seed = 0;
    while (violation.empty() && seed < 100) violation = RunLogSimulation(seed++, bug).violation;
    std::cout << "bug " << static_cast<int>(bug) << ", " << seed << " seeds: " << violation << "\n";
    EXPECT_NE(violation, "");
  }
}

}  // namespace
}  // namespace flashvec
