// describe: what the callers of an index may ask for, and what their filters cost.
#include <string>
#include <vector>

#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>

#include "cli/cluster_connection.h"
#include "cli/command.h"
#include "index/attributes/code_filter.h"
#include "index/metric.h"
#include "index/recall_promise.h"
#include "rpc/write_limits.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

using Rows = std::vector<std::vector<std::string>>;

Json DescribeLimits(const v1::VersionSummary& summary) {
  return {{"min_k", summary.min_k()},
          {"max_k", summary.max_k()},
          {"max_excluded_ids", summary.has_max_excluded_ids() ? summary.max_excluded_ids()
                                                              : kMaxCalibratedExcludeIdCount},
          {"max_filter_conditions", kMaxFilterConditionCount},
          {"max_filter_depth", kMaxFilterDepth},
          {"max_filter_values", kMaxFilterValueCount},
          {"max_filter_bytes", kMaxFilterBytes},
          {"max_list_elements", kMaxAttributeListSize},
          {"max_string_bytes", kMaxAttributeStringBytes},
          {"max_distinct_strings", kMaxDictionarySize},
          {"max_rows_per_write", kMaxWriteRowCount}};
}

void AddAttributes(const v1::VersionSummary& summary, CommandResult& result) {
  Json& attributes = result.json["attributes"] = Json::array();
  Rows rows = {{"ATTRIBUTE", "TYPE", "DICTIONARY", "BITS", "ACCESS PATH"}};
  for (const v1::AttributeSchema& attribute : summary.attributes()) {
    const char* access_path = attribute.has_value_lists() ? "value lists" : "scan";
    attributes.push_back({{"name", attribute.name()},
                          {"type", attribute.type()},
                          {"dictionary_size", attribute.dictionary_size()},
                          {"bit_count", attribute.bit_count()},
                          {"access_path", access_path}});
    rows.push_back(
        {attribute.name(), attribute.type(),
         attribute.dictionary_size() > 0 ? absl::StrCat(attribute.dictionary_size()) : "-",
         absl::StrCat(attribute.bit_count()), access_path});
  }
  if (summary.attributes().empty()) return;
  absl::StrAppend(&result.text, "\n", FormatTable(rows),
                  "A scan for a share s of the rows reads about 0.7 / s times the bytes of a plain "
                  "query.\nValue lists keep a rare condition near the cost of a plain query.\n");
}

absl::StatusOr<CommandResult> RunDescribe(const GlobalOptions& global,
                                          const VersionSelector& selector) {
  ASSIGN_OR_RETURN(const ClusterConnection cluster, ClusterConnection::Create(global));
  ASSIGN_OR_RETURN(const v1::VersionInfo version, cluster.FindVersion(selector));
  const v1::VersionSummary& summary = version.summary();
  const char* id_type = summary.has_signed_ids() ? "int64" : "uint64";
  CommandResult result{
      .json = {{"index", selector.index},
               {"version", version.version()},
               {"model_tag", summary.model_tag()},
               {"metric", GetMetricName(summary.metric())},
               {"dimension", summary.dimension()},
               {"vector_count", summary.vector_count()},
               {"id_type", id_type},
               {"recall_target", summary.recall().target()},
               {"limits", DescribeLimits(summary)}},
      .text = absl::StrFormat(
          "Index %s, version %d: %d vectors of dimension %d, metric %s, %s ids, recall target %g\n",
          selector.index, version.version(), summary.vector_count(), summary.dimension(),
          GetMetricName(summary.metric()), id_type, summary.recall().target())};
  AddAttributes(summary, result);
  Rows rows = {{"LIMIT", "VALUE"}};
  for (const auto& limit : result.json["limits"].items()) {
    rows.push_back({limit.key(), limit.value().dump()});
  }
  absl::StrAppend(&result.text, "\n", FormatTable(rows));
  return result;
}

}  // namespace

void AddDescribeCommand(CommandLine& command_line) {
  auto [command, selector] = command_line.AddCommand(
      "describe", "Show the schema, the limits and the access paths of an index", RunDescribe);
  command.add_option("INDEX", selector.index)->required();
  command.add_option("--model-tag", selector.model_tag, "The embedding model of the callers");
  command.add_option("--version", selector.version, "Default: the served version")
      ->check(CLI::PositiveNumber)
      ->default_str("");
}

}  // namespace flashvec
