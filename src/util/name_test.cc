#include "util/name.h"

#include <string>

#include <gtest/gtest.h>

#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

TEST(ValidateNameTest, AcceptsSinglePathComponents) {
  for (const char* name : {"items", "0", "two-tower_v2.1"}) EXPECT_OK(ValidateName("index", name));
  EXPECT_OK(ValidateName("index", std::string(kMaxNameLength, 'a')));
}

TEST(ValidateNameTest, RejectsEverythingElse) {
  for (const std::string& name :
       {std::string(), std::string("."), std::string(".."), std::string("../a"), std::string("a/b"),
        std::string("a\\b"), std::string("-a"), std::string("a b"), std::string("a\0b", 3),
        std::string("\xc3\xa9"), std::string(kMaxNameLength + 1, 'a')}) {
    EXPECT_THAT(ValidateName("index", name), IsError(absl::StatusCode::kInvalidArgument, "index"));
  }
}

TEST(ValidateNameTest, EscapesControlCharactersInTheMessage) {
  EXPECT_THAT(ValidateName("model_tag", "a\nb"),
              IsError(absl::StatusCode::kInvalidArgument, R"(model_tag "a\nb")"));
}

}  // namespace
}  // namespace flashvec
