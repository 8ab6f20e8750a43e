// The parameters that turn vectors into list entries and list entries into distances.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <utility>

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
inline constexpr size_t kMaxListBytes = size_t{1} << 20;
inline constexpr size_t kMaxListCapacity = 65'535;
inline constexpr double kMaxBitsPerDimension = 12;

class IndexSpace;
struct ListHeader;
struct ListLayout;
class Transform;

// Immutable, cheap to copy and safe to share between threads.
class Codec {
 public:
  // Returns INVALID_ARGUMENT, naming the field, if `proto` is inconsistent.
  static absl::StatusOr<Codec> FromProto(const pb::Codec& proto);
  const pb::Codec& ToProto() const;

  // If not empty, a scan omits the query's distance to this vector from every distance, since
  // float32 could not resolve their differences otherwise.
  std::span<const float> GetDistanceOrigin() const;
  // Encoders and scanners apply it themselves. Routers and group blocks take mapped queries.
  const IndexSpace& index_space() const;

  Metric metric() const { return ToProto().metric(); }
  size_t dimension() const { return ToProto().dimension(); }
  Encoding encoding() const { return ToProto().encoding(); }
  // The size of every list, however many entries it holds.
  size_t list_bytes() const { return ToProto().list_bytes(); }
  // The largest number of entries in a list, primaries and spill copies together.
  size_t list_capacity() const { return ToProto().list_capacity(); }
  size_t id_bits() const { return ToProto().id_bits(); }
  // The mean size of one component's code, without ids and factors.
  double GetBitsPerDimension() const;

  // A list without primaries is a value list, which may have more precise codes and fewer entries.
  const Codec& GetValueListCodec() const;
  // Null if the version has no precise lists; see build/stages/precise_lists.h.
  const Codec* GetPreciseListCodec() const;
  // Uses `magic` and `primary_count` of `header`.
  const Codec& GetListCodec(const ListHeader& header) const;

  // For the encoders and scorers in index/encoding.
  const ListLayout& layout() const;
  std::span<const Transform> transforms() const;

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
  // Raw encoding only. An integer type requires that it represents every canonical vector exactly.
  pb::RawType raw_type = pb::RAW_TYPE_FLOAT32;
  // A positive multiple of kListAlignment, or 0 for the smallest that holds about 200 entries.
  size_t list_bytes = 0;
  // Residual encoding only. At most kMaxBitsPerDimension; rounded to 32-bit words per entry.
  double bits_per_dimension = 4;
  uint64_t seed = 0;
  size_t thread_count = 1;
  google::protobuf::RepeatedPtrField<pb::AttributeColumn> attributes;
  // See FitIndexSpace. ResizeCodec ignores it.
  pb::IndexSpace index_space;
};

// Fits a codec to `sample`, a uniform sample of at least one canonical base vector. The result does
// not depend on `thread_count` or on the CPU. Returns INVALID_ARGUMENT, naming the option, for an
// option out of range.
absl::StatusOr<Codec> TrainCodec(MatrixView sample, const CodecOptions& options);

// Like TrainCodec, but keeps the transforms of `trained`, which has the metric of `options`. They
// do not depend on the precision or the list size, and take nearly all of the training time.
absl::StatusOr<Codec> ResizeCodec(const Codec& trained, const CodecOptions& options);

// Adds about `bits_per_dimension` to the codes of value lists, if they are residual and have room.
void RaiseValueListPrecision(double bits_per_dimension, pb::Codec& proto);

// The codec of the precise lists of `proto`. Its `list_capacity` may be 0.
pb::Codec MakePreciseListProto(pb::Codec proto);

}  // namespace flashvec
