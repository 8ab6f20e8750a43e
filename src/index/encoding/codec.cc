#include "index/encoding/codec.h"

#include <algorithm>
#include <cmath>
#include <optional>
#include <vector>

#include <absl/strings/str_format.h>

#include "index/encoding/attribute_layout.h"
#include "index/encoding/index_space.h"
#include "index/encoding/list_layout.h"
#include "index/encoding/packed_ids.h"
#include "index/encoding/residual_format.h"
#include "index/encoding/transform.h"
#include "index/encoding/transform_training.h"
#include "index/kernels/dense_kernels.h"
#include "index/kernels/kmeans.h"
#include "index/types.h"
#include "util/check_range.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// A list of this many entries has about 25 primaries at 8 copies, which keeps the centroids within
// the memory cap. Larger lists read more bytes for the same recall.
constexpr size_t kMinDefaultCapacity = 200;
// Residual lists take the next smaller size if it holds this many entries. That size is at least
// kMinReducedListBytes, below which a drive's rate of reads limits it before its bandwidth.
constexpr size_t kMinReducedCapacity = 175;
constexpr size_t kMinReducedListBytes = size_t{8} << 10;
// Long entries make do with fewer per list, since a large read occupies one drive for too long.
constexpr size_t kMaxDefaultListBytes = size_t{128} << 10;
constexpr size_t kMinCapacity = 16;

absl::Status CheckListBytes(size_t list_bytes) {
  RETURN_IF_ERROR(CheckRange("list_bytes", list_bytes, kListAlignment, kMaxListBytes));
  if (list_bytes % kListAlignment == 0) return absl::OkStatus();
  return absl::InvalidArgumentError(
      absl::StrFormat("list_bytes is %d; expected a multiple of %d", list_bytes, kListAlignment));
}

absl::Status ValidateFields(const pb::Codec& proto) {
  RETURN_IF_ERROR(CheckRange("metric", proto.metric(), kL2, kCosine));
  RETURN_IF_ERROR(CheckRange("dimension", proto.dimension(), 1, kMaxDimension));
  RETURN_IF_ERROR(CheckRange("encoding", proto.encoding(), pb::Encoding_MIN, pb::Encoding_MAX));
  RETURN_IF_ERROR(CheckRange("raw_type", proto.raw_type(), pb::RawType_MIN, pb::RawType_MAX));
  RETURN_IF_ERROR(CheckListBytes(proto.list_bytes()));
  RETURN_IF_ERROR(CheckRange("list_capacity", proto.list_capacity(), 1, kMaxListCapacity));
  if (!proto.center().empty()) {
    RETURN_IF_ERROR(CheckRange("the size of center", proto.center_size(), proto.dimension(),
                               proto.dimension()));
  }
  if (proto.has_index_space() &&
      (proto.metric() != kInnerProduct ||
       !std::ranges::equal(proto.center(), proto.index_space().center()))) {
    return absl::InvalidArgumentError("index_space needs the metric ip and the codec's center");
  }
  for (const pb::AttributeColumn& column : proto.attributes()) {
    if (!IsValidAttributeColumn(column)) {
      return absl::InvalidArgumentError(
          absl::StrFormat("attribute '%s' has a malformed key, or %d keys for max_code %d",
                          column.name(), column.keys_size(), column.max_code()));
    }
  }
  if (!IsValidIdWidth(proto.id_bits())) {
    return absl::InvalidArgumentError(
        absl::StrFormat("id_bits is %d; expected 1 to 57, or 64", proto.id_bits()));
  }
  if (proto.encoding() == kResidualEncoding) {
    RETURN_IF_ERROR(
        CheckRange("code_words", proto.code_words(), 1, GetMaxCodeWords(proto.dimension())));
    RETURN_IF_ERROR(
        CheckRange("factor_bytes", proto.factor_bytes(), kMinFactorBytes, kMaxFactorBytes));
    RETURN_IF_ERROR(CheckRange("the transform count", proto.transforms_size(), 1, UINT16_MAX));
  }
  if (proto.has_precise_list_encoding() && proto.precise_list_encoding() != kRawEncoding) {
    RETURN_IF_ERROR(CheckRange("precise_list_code_words", proto.precise_list_code_words(), 1,
                               GetMaxCodeWords(proto.dimension())));
  }
  return CheckRange("list_bytes", proto.list_bytes(), ComputeListLayout(proto).required_bytes,
                    kMaxListBytes);
}

// Sets `list_bytes`, and the largest `list_capacity` that fits, possibly 0.
void FillList(size_t list_bytes, pb::Codec& proto) {
  size_t capacity = std::min(kMaxListCapacity, list_bytes / GetCodeBytes(proto));
  for (;; --capacity) {
    proto.set_list_capacity(capacity);
    if (capacity == 0 || ComputeListLayout(proto).required_bytes <= list_bytes) break;
  }
  proto.set_list_bytes(list_bytes);
}

absl::Status ChooseListSize(size_t requested_bytes, pb::Codec& proto) {
  if (requested_bytes == 0) {
    const auto get_list_bytes = [&proto](size_t capacity) {
      proto.set_list_capacity(capacity);
      return RoundUp(ComputeListLayout(proto).required_bytes, kListAlignment);
    };
    const size_t min_bytes = get_list_bytes(kMinCapacity);
    // A few attributes do not make the lists larger, which would cost more bytes than their codes.
    size_t preferred_bytes = get_list_bytes(
        proto.attributes().empty() ? kMinDefaultCapacity : kMinDefaultCapacity * 4 / 5);
    if (proto.encoding() == kResidualEncoding) {
      preferred_bytes = std::min(
          preferred_bytes, std::max(kMinReducedListBytes, get_list_bytes(kMinReducedCapacity)));
    }
    requested_bytes = std::max(min_bytes, std::min(preferred_bytes, kMaxDefaultListBytes));
  }
  RETURN_IF_ERROR(CheckListBytes(requested_bytes));
  FillList(requested_bytes, proto);
  if (proto.list_capacity() >= kMinCapacity) return absl::OkStatus();
  return absl::InvalidArgumentError(
      absl::StrFormat("list_bytes is %d, which holds %d entries of dimension %d; expected at "
                      "least %d entries",
                      requested_bytes, proto.list_capacity(), proto.dimension(), kMinCapacity));
}

// The factors' rounding errors must stay well below the code's own error.
size_t ChooseFactorBytes(double bits_per_dimension) {
  if (bits_per_dimension <= 4) return 2;
  return bits_per_dimension <= 8 ? 3 : 4;
}

// Returns a codec that lacks only its transforms.
absl::StatusOr<pb::Codec> ChooseShape(size_t dimension, const CodecOptions& options) {
  RETURN_IF_ERROR(CheckRange("dimension", dimension, 1, kMaxDimension));
  pb::Codec proto;
  proto.set_metric(options.metric);
  proto.set_dimension(dimension);
  proto.set_encoding(options.encoding);
  proto.set_id_bits(GetIdWidth(options.max_id));
  *proto.mutable_attributes() = options.attributes;
  if (options.encoding == kRawEncoding) {
    proto.set_raw_type(options.raw_type);
  } else {
    const double bits = options.bits_per_dimension;
    if (!(bits > 0 && bits <= kMaxBitsPerDimension)) {
      return absl::InvalidArgumentError(absl::StrFormat(
          "bits_per_dimension is %g; expected above 0 and at most %g", bits, kMaxBitsPerDimension));
    }
    const double code_bits = bits * static_cast<double>(RoundUp(dimension, kQuadSize));
    proto.set_code_words(
        std::clamp<size_t>(std::lround(code_bits / 32), 1, GetMaxCodeWords(dimension)));
    proto.set_factor_bytes(ChooseFactorBytes(bits));
  }
  RETURN_IF_ERROR(ChooseListSize(options.list_bytes, proto));
  return proto;
}

void SetIndexSpace(const pb::IndexSpace& space, pb::Codec& proto) {
  if (space.center().empty()) return;
  *proto.mutable_center() = space.center();
  *proto.mutable_index_space() = space;
}

float ComputeMedianNorm(MatrixView sample) {
  std::vector<double> squares(sample.row_count());
  for (size_t row = 0; row < squares.size(); ++row) {
    squares[row] = ComputeSquaredNorm(sample.row(row));
  }
  std::ranges::nth_element(squares, squares.begin() + std::ssize(squares) / 2);
  return static_cast<float>(std::sqrt(squares[squares.size() / 2]));
}

pb::Codec MakeValueListProto(pb::Codec proto) {
  proto.set_code_words(proto.value_list_code_words());
  proto.clear_value_list_code_words();
  proto.set_factor_bytes(ChooseFactorBytes(32.0 * proto.code_words() / proto.dimension()));
  FillList(proto.list_bytes(), proto);
  return proto;
}

}  // namespace

struct Codec::State {
  pb::Codec proto;
  ListLayout layout;
  IndexSpace index_space;
  std::vector<Transform> transforms;  // Views of `proto`.
  std::optional<Codec> value_list_codec;
  std::optional<Codec> precise_list_codec;
};

absl::StatusOr<Codec> Codec::FromProto(const pb::Codec& proto) {
  RETURN_IF_ERROR(ValidateFields(proto));
  auto state = std::make_shared<State>(proto, ComputeListLayout(proto));
  ASSIGN_OR_RETURN(state->index_space,
                   IndexSpace::FromProto(proto.index_space(), proto.dimension()));
  for (const pb::Transform& message : state->proto.transforms()) {
    ASSIGN_OR_RETURN(const Transform transform,
                     Transform::Create(message, proto.metric(), proto.dimension()));
    state->transforms.push_back(transform);
  }
  if (proto.value_list_code_words() > 0) {
    ASSIGN_OR_RETURN(state->value_list_codec, FromProto(MakeValueListProto(proto)));
  }
  if (proto.has_precise_list_encoding()) {
    ASSIGN_OR_RETURN(state->precise_list_codec, FromProto(MakePreciseListProto(proto)));
  }
  return Codec(std::move(state));
}

const Codec& Codec::GetValueListCodec() const {
  const std::optional<Codec>& codec = state_->value_list_codec;
  return codec ? *codec : *this;
}

const Codec* Codec::GetPreciseListCodec() const {
  const std::optional<Codec>& codec = state_->precise_list_codec;
  return codec ? &*codec : nullptr;
}

const Codec& Codec::GetListCodec(const ListHeader& header) const {
  const Codec* codec = header.magic == kPreciseListMagic ? GetPreciseListCodec() : nullptr;
  if (codec != nullptr) return *codec;
  return header.primary_count > 0 ? *this : GetValueListCodec();
}

const pb::Codec& Codec::ToProto() const { return state_->proto; }

const ListLayout& Codec::layout() const { return state_->layout; }

std::span<const Transform> Codec::transforms() const { return state_->transforms; }

const IndexSpace& Codec::index_space() const { return state_->index_space; }

std::span<const float> Codec::GetDistanceOrigin() const {
  if (metric() != kInnerProduct) return {};
  if (encoding() == kResidualEncoding) return ToProto().index_space().center();
  return ToProto().center();
}

double Codec::GetBitsPerDimension() const {
  return 8.0 * static_cast<double>(GetCodeBytes(ToProto())) / static_cast<double>(dimension());
}

absl::StatusOr<Codec> TrainCodec(MatrixView sample, const CodecOptions& options) {
  if (sample.row_count() == 0) return absl::InvalidArgumentError("sample has no rows");
  ASSIGN_OR_RETURN(pb::Codec proto, ChooseShape(sample.dimension(), options));
  ASSIGN_OR_RETURN(const IndexSpace space,
                   IndexSpace::FromProto(options.index_space, sample.dimension()));
  const Matrix rows = space.MapRoutedRows(sample);
  SetIndexSpace(options.index_space, proto);
  if (options.metric == kInnerProduct) proto.set_median_norm(ComputeMedianNorm(rows));
  if (options.encoding == kResidualEncoding) {
    for (pb::Transform& transform : TrainTransforms(rows, options.seed, options.thread_count)) {
      *proto.add_transforms() = std::move(transform);
    }
  }
  return Codec::FromProto(proto);
}

absl::StatusOr<Codec> ResizeCodec(const Codec& trained, const CodecOptions& options) {
  ASSIGN_OR_RETURN(pb::Codec proto, ChooseShape(trained.dimension(), options));
  SetIndexSpace(trained.ToProto().index_space(), proto);
  proto.set_median_norm(trained.ToProto().median_norm());
  if (options.encoding == kResidualEncoding) {
    *proto.mutable_transforms() = trained.ToProto().transforms();
  }
  return Codec::FromProto(proto);
}

void RaiseValueListPrecision(double bits_per_dimension, pb::Codec& proto) {
  if (proto.encoding() != kResidualEncoding) return;
  const auto added_words =
      static_cast<size_t>(std::ceil(bits_per_dimension * proto.dimension() / 32));
  proto.set_value_list_code_words(
      std::min<size_t>(proto.code_words() + added_words, GetMaxCodeWords(proto.dimension())));
  if (MakeValueListProto(proto).list_capacity() == 0) proto.clear_value_list_code_words();
}

pb::Codec MakePreciseListProto(pb::Codec proto) {
  proto.set_encoding(proto.precise_list_encoding());
  proto.clear_precise_list_encoding();
  if (proto.encoding() == kRawEncoding) proto.clear_transforms();
  proto.set_value_list_code_words(proto.precise_list_code_words());
  return MakeValueListProto(std::move(proto));
}

}  // namespace flashvec
