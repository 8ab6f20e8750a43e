#include "rpc/native/frame.h"

#include <string>
#include <vector>

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include "rpc/testing/frames.h"
#include "util/random.h"
#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

TEST(FrameTest, HeaderBytesAreStable) {
  const FrameHeader header{.type = FrameType::kReply,
                           .status_code = absl::StatusCode::kUnavailable,
                           .method = 0x0102,
                           .call_id = 0x0a0b,
                           .load = 7};
  EXPECT_EQ(absl::BytesToHexString(EncodeFrame(header, "xyz")),
            "03000000030e02010b0a0000000000000700000078797a");
}

TEST(FrameTest, ParsesTheSameFramesHoweverTheStreamIsSplit) {
  Random random(1);
  std::vector<OwnedFrame> expected;
  std::string stream;
  for (CallId id = 1; id <= 60; ++id) {
    const size_t payload_bytes = random.NextBelow(size_t{1} << random.NextBelow(21));
    expected.push_back({{.type = FrameType::kRequest, .call_id = id},
                        std::string(payload_bytes, static_cast<char>(id))});
    stream += EncodeFrame(expected.back().header, expected.back().payload);
  }
  for (const size_t chunk_bytes : {size_t{7}, size_t{4096}, stream.size()}) {
    const ParsedStream parsed = ParseStream(stream, chunk_bytes, size_t{1} << 20);
    EXPECT_OK(parsed.status);
    EXPECT_TRUE(parsed.frames == expected) << chunk_bytes;
  }
}

TEST(FrameTest, RefusesAnOversizedPayloadFromItsHeader) {
  const std::string frame = EncodeFrame({}, std::string(101, 'x'));
  EXPECT_THAT(ParseStream(frame.substr(0, kFrameHeaderBytes), 1, 100).status,
              IsError(absl::StatusCode::kResourceExhausted, "101 bytes exceeds the limit of 100"));
}

TEST(FrameTest, RefusesAnotherProtocol) {
  EXPECT_THAT(ParseStream("GET / HTTP/1.1\r\nHost: localhost\r\n\r\n", 64, 100).status,
              IsError(absl::StatusCode::kInvalidArgument, "another protocol"));
}

TEST(FrameTest, AnnouncedSizeAllocatesNothing) {
  FrameParser parser(size_t{1} << 30);
  EncodeFrameHeader({}, 1 << 30, parser.PrepareInput().data());
  parser.CommitInput(kFrameHeaderBytes);
  EXPECT_FALSE(parser.ParseFrame().value().has_value());
  EXPECT_LE(parser.PrepareInput().size(), 4096U);
}

}  // namespace
}  // namespace flashvec
