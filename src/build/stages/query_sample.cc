#include "build/stages/query_sample.h"

#include <algorithm>
#include <cstdint>
#include <iterator>
#include <map>
#include <span>
#include <string_view>
#include <vector>

#include <absl/strings/str_cat.h>

#include "build/calibration/calibration.h"
#include "build/planning/build_layout.h"
#include "build/task/float_matrix.h"
#include "dataset/vector_reader.h"
#include "flashvec/internal/audit_service.pb.h"
#include "storage/objects/object_ref.h"
#include "util/hash.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// The sample for the design of the shards, which needs about 3 KB of memory for each query.
constexpr size_t kMaxTrafficQueryCount = 131'072;
constexpr size_t kMaxTrafficValueCount = 64 * kMaxTrafficQueryCount;

struct QuerySample {
  pb::QuerySource source = pb::QUERY_SOURCE_BASE_VECTORS;
  Matrix vectors;  // Empty for QUERY_SOURCE_BASE_VECTORS.
};

// Keeps the rows with the lowest hashes: a uniform sample of the distinct rows. A repeated query
// could otherwise be both in the fit and in the gate.
class DistinctRowSampler {
 public:
  DistinctRowSampler(size_t dimension, size_t max_count)
      : dimension_(dimension), max_count_(max_count) {}

  size_t dimension() const { return dimension_; }

  void Add(std::span<const float> row) {
    const std::string_view bytes(reinterpret_cast<const char*>(row.data()), row.size_bytes());
    rows_by_hash_.try_emplace(HashBytes(bytes), row.begin(), row.end());
    if (rows_by_hash_.size() > max_count_) rows_by_hash_.erase(std::prev(rows_by_hash_.end()));
  }

  Matrix GetRows() const {
    Matrix rows(0, dimension_);
    for (const auto& [hash, row] : rows_by_hash_) rows.AppendRow(row);
    return rows;
  }

 private:
  const size_t dimension_;
  const size_t max_count_;
  std::map<uint64_t, std::vector<float>> rows_by_hash_;
};

absl::Status AddQueryFile(const InputFile& file, Metric metric, DistinctRowSampler& sampler) {
  ASSIGN_OR_RETURN(const auto reader,
                   VectorReader::Open(file, {.metric = metric, .ignores_ids = true}));
  const size_t dimension = reader->schema().dimension;
  if (dimension != 0 && dimension != sampler.dimension()) {
    return absl::InvalidArgumentError(absl::StrCat("query file ", file.path, " has dimension ",
                                                   dimension, ", but the input has dimension ",
                                                   sampler.dimension()));
  }
  ASSIGN_OR_RETURN(const auto ranges, reader->SplitRows(GetRangeRowCount(sampler.dimension())));
  for (const RowRange& range : ranges) {
    ASSIGN_OR_RETURN(const VectorBatch batch, reader->ReadRows(range));
    for (size_t row = 0; row < range.row_count; ++row) sampler.Add(batch.vectors.row(row));
  }
  return absl::OkStatus();
}

void AddLiveQueries(const pb::LiveQueries& queries, Metric metric, DistinctRowSampler& sampler) {
  if (queries.dimension() != sampler.dimension()) return;
  Matrix rows(MatrixView(queries.values().data(), queries.values().size() / queries.dimension(),
                         queries.dimension()));
  for (size_t row = 0; row < rows.row_count(); ++row) {
    if (CanonicalizeVector(metric, rows.row(row)).ok()) sampler.Add(rows.row(row));
  }
}

absl::StatusOr<QuerySample> SampleQueries(size_t dimension, size_t max_count,
                                          TaskContext& context) {
  const pb::BuildSpec& spec = context.spec();
  ObjectStore& store = context.store();
  DistinctRowSampler sampler(dimension, max_count);
  QuerySample sample;
  if (!spec.queries_file().empty()) {
    sample.source = pb::QUERY_SOURCE_FILE;
    ASSIGN_OR_RETURN(const InputFile pattern, store.ResolveInput(spec.queries_file()));
    ASSIGN_OR_RETURN(const std::vector<InputFile> files, ExpandInputPattern(pattern));
    for (const InputFile& file : files) RETURN_IF_ERROR(AddQueryFile(file, spec.metric(), sampler));
  } else if (spec.has_live_queries()) {
    sample.source = pb::QUERY_SOURCE_LIVE_SAMPLE;
    pb::LiveQueries queries;
    RETURN_IF_ERROR(ReadMessage(store, spec.live_queries(), queries));
    AddLiveQueries(queries, spec.metric(), sampler);
  } else {
    return sample;
  }

  sample.vectors = sampler.GetRows();
  if (sample.vectors.row_count() >= kMinCalibrationQueryCount) return sample;
  const std::string message =
      absl::StrCat("the query sample has ", sample.vectors.row_count(),
                   " distinct valid queries, and calibration needs ", kMinCalibrationQueryCount);
  if (spec.has_base_manifest()) {
    return absl::FailedPreconditionError(message + "; pass more with --queries");
  }
  context.summary().add_warnings(message + ", so it uses base vectors");
  return QuerySample();
}

absl::Status WriteQueries(TaskContext& context, pb::BlobKind kind, MatrixView queries) {
  return context.WriteBlob(kind, 0, ToFloatMatrix(queries).SerializeAsString());
}

}  // namespace

absl::Status WriteQuerySamples(TaskContext& context, pb::BuildLayout& layout) {
  const pb::BuildSpec& spec = context.spec();
  const bool designs_shards =
      spec.shard_count() > 1 && (!spec.has_base_manifest() || spec.reshard());
  const size_t traffic_count =
      designs_shards ? std::min(kMaxTrafficQueryCount, kMaxTrafficValueCount / layout.dimension())
                     : 0;
  ASSIGN_OR_RETURN(
      const QuerySample sample,
      SampleQueries(layout.dimension(), layout.query_count() + traffic_count, context));
  if (sample.source == pb::QUERY_SOURCE_BASE_VECTORS) return absl::OkStatus();
  const MatrixView queries = sample.vectors;
  const size_t count = std::min<size_t>(queries.row_count(), layout.query_count());
  layout.set_query_source(sample.source);
  layout.set_query_count(count);
  RETURN_IF_ERROR(WriteQueries(context, pb::BLOB_QUERY_SAMPLE, queries.SliceRows(0, count)));
  if (!designs_shards) return absl::OkStatus();

  // Shards fit the queries that they were designed for. The last two thirds of the calibration
  // queries, which set the margin and pass the gate, must be unseen.
  Matrix traffic(queries.SliceRows(0, count / 3));
  traffic.AppendRows(queries.SliceRows(count, queries.row_count() - count));
  return WriteQueries(context, pb::BLOB_TRAFFIC_SAMPLE, traffic);
}

}  // namespace flashvec
