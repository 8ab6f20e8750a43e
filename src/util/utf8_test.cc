#include "util/utf8.h"

#include <string>

#include <gtest/gtest.h>

namespace flashvec {
namespace {

TEST(SanitizeMessageTest, EscapesOnlyInvalidBytes) {
  EXPECT_EQ(SanitizeMessage(""), "");
  EXPECT_EQ(SanitizeMessage("café \"商品\""), "café \"商品\"");
  EXPECT_EQ(SanitizeMessage("caf\xe9 商\xe5\x93"), R"(caf\xe9 商\xe5\x93)");
}

TEST(SanitizeMessageTest, EscapesControlCharacters) {
  EXPECT_EQ(SanitizeMessage("a\nb\x1b[2K\x7f\u009b\u00a9"), R"(a\nb\x1b[2K\x7f\xc2\x9b©)");
  EXPECT_EQ(EscapeUnprintableBytes("a\r\n", "\n"), "a\\r\n");
}

TEST(SanitizeMessageTest, TruncatesAtACharacterBoundary) {
  const std::string longest(kMaxSanitizedMessageBytes, 'x');
  EXPECT_EQ(SanitizeMessage(longest), longest);
  for (const std::string_view character : {"x", "é", "商", "\xff"}) {
    for (std::string message : {"", "a", "ab"}) {
      while (message.size() <= kMaxSanitizedMessageBytes) message += character;
      const std::string result = SanitizeMessage(message);
      EXPECT_TRUE(IsValidUtf8(result));
      EXPECT_TRUE(result.ends_with("..."));
      EXPECT_LE(result.size(), kMaxSanitizedMessageBytes);
      EXPECT_GE(result.size(), kMaxSanitizedMessageBytes - 2);
    }
  }
}

}  // namespace
}  // namespace flashvec
