#include "dataset/ground_truth.h"

#include "dataset/testing/reader_fixture.h"

namespace flashvec {
namespace {

using GroundTruthTest = ReaderFixture;

TEST_F(GroundTruthTest, ReadsTheBigAnnLayout) {
  const std::string bytes = EncodeValues<uint32_t>({2, 1, 7, 9}) + EncodeValues<float>({0.5, 1.5});
  EXPECT_EQ(ReadGroundTruth(WriteFile("a.bin", bytes)).value(),
            (GroundTruth{{{0.5, 7}}, {{1.5, 9}}}));
  EXPECT_THAT(ReadGroundTruth(WriteFile("a.bin", bytes + "x")), IsInvalid("a.bin: the header"));
}

TEST_F(GroundTruthTest, ReadsWideIds) {
  const std::string bytes = EncodeValues<uint32_t>({1, 1}) + EncodeValues<uint64_t>({UINT64_MAX}) +
                            EncodeValues<float>({2});
  EXPECT_EQ(ReadGroundTruth(WriteFile("a.bin", bytes)).value(), (GroundTruth{{{2, UINT64_MAX}}}));
}

}  // namespace
}  // namespace flashvec
