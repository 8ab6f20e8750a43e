#include "serve/json/json_budget.h"

#include <atomic>
#include <string>
#include <thread>

#include <gtest/gtest.h>

#include "util/parallel.h"
#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

std::string CreateArrayText(size_t value_count) {
  std::string text = "[";
  for (size_t i = 1; i < value_count; ++i) text += "0,";
  return text + "0]";
}

TEST(JsonBudgetTest, RefusesTooManyValuesBeforeParsingAndNamesTheLargestField) {
  const std::string text = R"({"k": 1, "exclude_ids": )" + CreateArrayText(90) + R"(, "query": )" +
                           CreateArrayText(20) + "}";
  const auto fail = [] { return absl::InternalError("parsed"); };
  EXPECT_THAT(JsonBudget().RunParser(text, 100, fail), IsInvalid("'exclude_ids'"));
  EXPECT_THAT(JsonBudget().RunParser(std::string(200, '['), 100, fail), IsInvalid("100 values"));
}

TEST(JsonBudgetTest, DoesNotCountTheCharactersOfAString) {
  const std::string text = R"({"title": ")" + std::string(200, ',') + R"("})";
  EXPECT_OK(JsonBudget().RunParser(text, 3, absl::OkStatus));
}

TEST(JsonBudgetTest, ParsesTextsThatExceedTheBudgetTogetherOneAtATime) {
  const std::string text = CreateArrayText(kMaxWriteJsonValueCount / 2 + 1);
  JsonBudget budget;
  std::atomic<int> running_count = 0;
  RunInParallel(4, 4, [&](size_t) {
    EXPECT_OK(budget.RunParser(text, kMaxWriteJsonValueCount, [&] {
      EXPECT_EQ(++running_count, 1);
      std::this_thread::sleep_for(std::chrono::milliseconds(100));
      --running_count;
      return absl::OkStatus();
    }));
  });
}

}  // namespace
}  // namespace flashvec
