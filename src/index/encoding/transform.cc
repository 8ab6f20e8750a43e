#include "index/encoding/transform.h"

#include <algorithm>
#include <array>
#include <cstdint>

#include <absl/strings/str_format.h>

#include "index/encoding/list_layout.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "index/encoding/transform.cc"
#include <hwy/foreach_target.h>
// highway.h must follow foreach_target.h.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace flashvec::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

// Computes tiles of kVectorCount vectors of outputs from `first_output` while whole tiles remain,
// and returns the next output. Each lane sums its products in input order on every target.
template <size_t kVectorCount, typename Tag>
size_t MultiplyTiles(Tag tag, const float* input, const int16_t* basis, size_t size,
                     size_t first_output, float* output) {
  const hn::Rebind<int16_t, Tag> short_tag;
  const hn::RebindToSigned<Tag> int_tag;
  const size_t lanes = hn::Lanes(tag);
  for (; first_output + kVectorCount * lanes <= size; first_output += kVectorCount * lanes) {
    hn::Vec<Tag> sums[kVectorCount];
    for (auto& sum : sums) sum = hn::Zero(tag);
    for (size_t i = 0; i < size; ++i) {
      const auto value = hn::Set(tag, input[i]);
      const int16_t* row = basis + i * size + first_output;
      HWY_UNROLL(8)
      for (size_t v = 0; v < kVectorCount; ++v) {
        const auto elements = hn::PromoteTo(int_tag, hn::LoadU(short_tag, row + v * lanes));
        sums[v] = hn::Add(sums[v], hn::Mul(value, hn::ConvertTo(tag, elements)));
      }
    }
    HWY_UNROLL(8)
    for (size_t v = 0; v < kVectorCount; ++v) {
      const auto scaled = hn::Mul(sums[v], hn::Set(tag, 1 / kBasisUnit));
      hn::StoreU(scaled, tag, output + first_output + v * lanes);
    }
  }
  return first_output;
}

// output[size] = input[size] * basis[size, size].
void MultiplyBlock(const float* input, const int16_t* basis, size_t size, float* output) {
  const hn::ScalableTag<float> tag;
  size_t next = MultiplyTiles<8>(tag, input, basis, size, 0, output);
  next = MultiplyTiles<4>(tag, input, basis, size, next, output);
  next = MultiplyTiles<1>(tag, input, basis, size, next, output);
  MultiplyTiles<1>(hn::FixedTag<float, kQuadSize>(), input, basis, size, next, output);
}

}  // namespace
}  // namespace flashvec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace flashvec {
namespace {

constexpr size_t kMaxBlockSize = 512;

HWY_EXPORT(MultiplyBlock);

}  // namespace

size_t GetTransformBlockSize(size_t padded_dimension) {
  const size_t block_count = hwy::DivCeil(padded_dimension, kMaxBlockSize);
  return RoundUp(hwy::DivCeil(padded_dimension, block_count), kQuadSize);
}

size_t GetBasisBytes(size_t padded_dimension) {
  const size_t block_size = GetTransformBlockSize(padded_dimension);
  const size_t remainder = padded_dimension % block_size;
  return ((padded_dimension - remainder) * block_size + remainder * remainder) * sizeof(int16_t);
}

absl::StatusOr<Transform> Transform::Create(const pb::Transform& proto, Metric metric,
                                            size_t dimension) {
  const std::span<const float> center(proto.center().data(), proto.center().size());
  const size_t basis_bytes = GetBasisBytes(RoundUp(dimension, kQuadSize));
  if (center.size() != dimension || proto.basis().size() != basis_bytes) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "a transform has %d center components and %d basis bytes; expected %d and %d",
        center.size(), proto.basis().size(), dimension, basis_bytes));
  }
  return Transform(center, proto.basis().data(), metric != kInnerProduct);
}

void Transform::Apply(MatrixView vectors, float* output) const {
  const size_t dimension = center_.size();
  const size_t padded_dimension = RoundUp(dimension, kQuadSize);
  const size_t block_size = GetTransformBlockSize(padded_dimension);
  const auto* basis = reinterpret_cast<const int16_t*>(basis_);
  std::array<float, kMaxBlockSize> input;
  for (size_t first = 0; first < padded_dimension; first += block_size) {
    const size_t size = std::min(block_size, padded_dimension - first);
    const size_t unpadded_size = std::min(size, dimension - first);
    std::fill(input.begin() + unpadded_size, input.begin() + size, 0);
    for (size_t row = 0; row < vectors.row_count(); ++row) {
      std::copy_n(vectors.row(row).data() + first, unpadded_size, input.data());
      if (is_centered_) {
        for (size_t i = 0; i < unpadded_size; ++i) input[i] -= center_[first + i];
      }
      HWY_DYNAMIC_DISPATCH(MultiplyBlock)(input.data(), basis, size,
                                          output + row * padded_dimension + first);
    }
    basis += size * size;
  }
}

}  // namespace flashvec
#endif  // HWY_ONCE
