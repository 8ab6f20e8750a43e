#include "catalog/version_schema.h"

#include <algorithm>
#include <string>
#include <string_view>
#include <vector>

#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>

#include "index/attributes/attribute_dictionary.h"
#include "index/encoding/attribute_layout.h"
#include "index/metric.h"
#include "index/recall_promise.h"

namespace flashvec {
namespace {

std::string FormatChange(std::string_view property, const absl::AlphaNum& served_value,
                         const absl::AlphaNum& value) {
  return absl::StrCat(property, " is ", value, " instead of ", served_value);
}

uint32_t GetMaxExcludedIds(const v1::VersionSummary& summary) {
  return summary.has_max_excluded_ids() ? summary.max_excluded_ids() : kMaxCalibratedExcludeIdCount;
}

void ListPromiseChanges(const v1::VersionSummary& served, const v1::VersionSummary& candidate,
                        std::vector<std::string>& changes) {
  if (candidate.min_k() > served.min_k() || candidate.max_k() < served.max_k()) {
    changes.push_back(FormatChange("--k-range", absl::StrCat(served.min_k(), ":", served.max_k()),
                                   absl::StrCat(candidate.min_k(), ":", candidate.max_k())));
  }
  const auto add_if_lower = [&](std::string_view option, double served_value, double value) {
    if (value < served_value) changes.push_back(FormatChange(option, served_value, value));
  };
  add_if_lower("--max-excluded-ids", GetMaxExcludedIds(served), GetMaxExcludedIds(candidate));
  add_if_lower("--recall-target", served.recall().target(), candidate.recall().target());
  add_if_lower("--recall-quantile", served.recall().quantile(), candidate.recall().quantile());
}

void ListAttributeChanges(const v1::VersionSummary& served, const v1::VersionSummary& candidate,
                          std::vector<std::string>& changes) {
  for (const v1::AttributeSchema& attribute : served.attributes()) {
    const std::string property = absl::StrCat("attribute '", attribute.name(), "'");
    const auto match =
        std::ranges::find(candidate.attributes(), attribute.name(), &v1::AttributeSchema::name);
    if (match == candidate.attributes().end()) {
      changes.push_back(property + " is missing");
    } else if (!match->type().empty() && match->type() != attribute.type()) {
      changes.push_back(FormatChange("the type of " + property, attribute.type(), match->type()));
    }
  }
}

void ListIdChanges(const v1::VersionSummary& served, const v1::VersionSummary& candidate,
                   std::vector<std::string>& changes) {
  const auto get_type_name = [](bool is_signed) { return is_signed ? "int64" : "uint64"; };
  // A format without `has_explicit_ids` does not record whether the input had negative ids either.
  if (served.has_has_explicit_ids() && candidate.has_has_signed_ids() &&
      candidate.has_signed_ids() != served.has_signed_ids()) {
    changes.push_back(FormatChange("the id type", get_type_name(served.has_signed_ids()),
                                   get_type_name(candidate.has_signed_ids())));
  }
  if (served.has_explicit_ids() && candidate.has_has_explicit_ids() &&
      !candidate.has_explicit_ids()) {
    changes.emplace_back("the ids are row indices instead of those of --ids or an id column");
  }
}

}  // namespace

void DescribeSchema(const pb::VersionManifest& manifest, v1::VersionSummary& summary) {
  summary.set_metric(manifest.metric());
  summary.set_dimension(manifest.dimension());
  DescribePromise(manifest.promise(), summary);
  DescribeAttributes(manifest.codec().attributes(), summary);
  summary.set_has_signed_ids(manifest.has_signed_ids());
  if (manifest.has_has_explicit_ids()) summary.set_has_explicit_ids(manifest.has_explicit_ids());
}

void DescribePromise(const pb::RecallPromise& promise, v1::VersionSummary& summary) {
  summary.set_min_k(promise.min_k());
  summary.set_max_k(promise.max_k());
  if (promise.has_max_excluded_ids()) summary.set_max_excluded_ids(promise.max_excluded_ids());
  summary.mutable_recall()->set_target(promise.target());
  summary.mutable_recall()->set_quantile(promise.quantile());
}

void DescribeAttributes(const google::protobuf::RepeatedPtrField<pb::AttributeColumn>& columns,
                        v1::VersionSummary& summary) {
  summary.clear_attributes();
  for (const pb::AttributeColumn& column : columns) {
    v1::AttributeSchema& attribute = *summary.add_attributes();
    attribute.set_name(column.name());
    if (GetScalarKeyType(column) == KeyType::kNull) continue;
    attribute.set_type(GetTypeName(GetColumnType(column)));
    attribute.set_dictionary_size(column.is_integer_range() ? 0 : column.max_code());
    attribute.set_bit_count(AttributeLayout(column, /*entry_capacity=*/1).GetBitsPerEntry());
    attribute.set_has_value_lists(HasValueLists(column));
  }
}

absl::Status CheckSchemaCompatibility(uint64_t served_version, const v1::VersionSummary& served,
                                      const v1::VersionSummary& candidate) {
  std::vector<std::string> changes;
  if (candidate.metric() != served.metric()) {
    changes.push_back(FormatChange("--metric", GetMetricName(served.metric()),
                                   GetMetricName(candidate.metric())));
  }
  if (candidate.dimension() != 0 && candidate.dimension() != served.dimension()) {
    changes.push_back(FormatChange("the dimension", served.dimension(), candidate.dimension()));
  }
  ListPromiseChanges(served, candidate, changes);
  ListAttributeChanges(served, candidate, changes);
  ListIdChanges(served, candidate, changes);
  if (changes.empty()) return absl::OkStatus();
  return absl::FailedPreconditionError(absl::StrCat(
      "the callers of version ", served_version, " would get other neighbors or errors: ",
      absl::StrJoin(changes, ", and "), "; pass --allow-schema-change if that is intended"));
}

}  // namespace flashvec
