// The parameters that turn vectors into list entries and list entries into distances.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>

#include <absl/status/statusor.h>

#include "flashvec/internal/codec.pb.h"
#include "index/metric.h"
#include "util/matrix.h"

namespace flashvec {

using Encoding = pb::Encoding;
inline constexpr Encoding kResidualEncoding = pb::ENCODING_RESIDUAL;
inline constexpr Encoding kRawEncoding = pb::ENCODING_RAW;

// The size of a list is a multiple of this, the alignment of a direct read.
inline constexpr size_t kListAlignment = 4096;

// Immutable, cheap to copy and safe to share between threads.
class Codec {
 public:
  // Returns INVALID_ARGUMENT, naming the field, if `proto` is inconsistent.
  static absl::StatusOr<Codec> FromProto(const pb::Codec& proto);
  const pb::Codec& ToProto() const;

  Metric metric() const { return ToProto().metric(); }
  size_t dimension() const { return ToProto().dimension(); }
  Encoding encoding() const { return ToProto().encoding(); }
  // The size of every list, however many entries it holds.
  size_t list_bytes() const { return ToProto().list_bytes(); }
  // The largest number of entries in a list, primaries and spill copies together.
  size_t list_capacity() const { return ToProto().list_capacity(); }
  size_t id_bits() const { return ToProto().id_bits(); }
  size_t max_copies() const { return ToProto().max_copies(); }
  // The mean size of one component's code, without ids and factors.
  double GetBitsPerDimension() const;

 private:
  struct State;
  explicit Codec(std::shared_ptr<const State> state) : state_(std::move(state)) {}

  std::shared_ptr<const State> state_;
};

struct CodecOptions {
  Metric metric = kL2;
  Encoding encoding = kResidualEncoding;
  // The largest id that will be encoded. Ids are packed to its width.
  uint64_t max_id = UINT64_MAX;
  // The largest number of lists that hold one id. A scan relies on it to keep enough entries.
  size_t max_copies = 8;
  // A positive multiple of kListAlignment, or 0 for a size that holds 200-300 entries.
  size_t list_bytes = 0;
  // Residual encoding only. Rounded so that a whole number of entry blocks fills the list.
  double bits_per_dimension = 4;
  uint64_t seed = 0;
  size_t thread_count = 1;
};

// Fits a codec to `sample`, a uniform sample of at least one canonical base vector. The result does
// not depend on `thread_count` or on the CPU. Returns INVALID_ARGUMENT, naming the option, for an
// option out of range.
absl::StatusOr<Codec> TrainCodec(MatrixView sample, const CodecOptions& options);

}  // namespace flashvec
