// plan: the servers that a workload needs.
#include <algorithm>
#include <fstream>
#include <optional>

#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>

#include "bench/capacity_model.h"
#include "cli/command.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// A fleet has more stalls and imbalance than the small cluster of a measurement.
constexpr double kMaxMeasuredUtilization = 0.7;

struct PlanArguments {
  std::vector<std::filesystem::path> measurement_files;
  // A dimension or mean_k of 0 selects that of the measurement.
  FleetRequirements requirements;
  KRange k_range;
  ServerHardware hardware;
  std::optional<uint32_t> server_count;
  std::optional<double> utilization;
  GrowthModel growth;
  std::optional<double> size_exponent;
  std::optional<double> fan_out_exponent;
  std::optional<double> fan_out_size_exponent;
  std::optional<double> fixed_cpu_ms;
};

Json ReadReport(const std::filesystem::path& path) {
  return Json::parse(std::ifstream(path), nullptr, /*allow_exceptions=*/false);
}

// Returns the lowest ratio of goodput to saturation rate that `bench --find-goodput` has measured.
absl::StatusOr<std::optional<double>> ReadMeasuredUtilization(const PlanArguments& arguments) {
  std::optional<double> utilization;
  for (const std::filesystem::path& path : arguments.measurement_files) {
    const Json report = ReadReport(path);
    const auto get_rate = [&](const char* name) {
      return report.contains(name) && report[name].is_number() ? report[name].get<double>() : 0;
    };
    if (get_rate("saturation_qps") <= 0) continue;
    if (get_rate("goodput_qps") <= 0) {
      return absl::InvalidArgumentError(
          path.string() +
          " has a goodput_qps of 0, so no rate held the service level; measure "
          "again, or pass --utilization");
    }
    utilization = std::min(utilization.value_or(kMaxMeasuredUtilization),
                           get_rate("goodput_qps") / get_rate("saturation_qps"));
  }
  return utilization;
}

absl::StatusOr<CostMeasurement> ReadMeasurement(const std::filesystem::path& path) {
  const Json report = ReadReport(path);
  CostMeasurement measurement;
  const std::pair<const char*, double*> fields[] = {
      {"/index/vector_count", &measurement.vector_count},
      {"/index/dimension", &measurement.dimension},
      {"/index/node_count", &measurement.node_count},
      {"/index/replicated_list_bytes", &measurement.replicated_list_bytes},
      {"/k_mean", &measurement.mean_k},
      {"/lists_per_query", &measurement.lists_per_query},
      {"/reads_per_query", &measurement.reads_per_query},
      {"/bytes_read_per_query", &measurement.bytes_per_query},
      {"/cpu_ms_per_query", &measurement.cpu_ms_per_query},
      {"/nodes_per_query", &measurement.nodes_per_query}};
  for (const auto& [name, field] : fields) {
    const Json::json_pointer pointer(name);
    if (!report.contains(pointer) || !report[pointer].is_number() || report[pointer] <= 0) {
      return absl::InvalidArgumentError(absl::StrCat(path.string(), " has no positive ", name,
                                                     "; expected the output of bench --json"));
    }
    *field = report[pointer];
  }
  return measurement;
}

absl::StatusOr<CapacityModel> BuildModel(const PlanArguments& arguments) {
  std::vector<CostMeasurement> measurements;
  for (const std::filesystem::path& path : arguments.measurement_files) {
    ASSIGN_OR_RETURN(measurements.emplace_back(), ReadMeasurement(path));
  }
  const auto get_scale = [](const auto& run) {
    return std::pair(run.vector_count, run.node_count);
  };
  CapacityModel model{.reference = std::ranges::max(measurements, {}, get_scale),
                      .growth = FitGrowthModel(measurements, arguments.growth),
                      .hardware = arguments.hardware,
                      .requirements = arguments.requirements};
  GrowthModel& growth = model.growth;
  if (arguments.size_exponent) {
    growth.size_exponent = growth.min_size_exponent = growth.max_size_exponent =
        *arguments.size_exponent;
  }
  growth.fan_out_exponent = arguments.fan_out_exponent.value_or(growth.fan_out_exponent);
  growth.fan_out_size_exponent =
      arguments.fan_out_size_exponent.value_or(growth.fan_out_size_exponent);
  growth.fixed_cpu_ms = arguments.fixed_cpu_ms.value_or(growth.fixed_cpu_ms);
  const KRange k = arguments.k_range;
  model.requirements.mean_k = k.max == 0 ? model.reference.mean_k : (k.min + k.max) / 2.0;
  if (model.requirements.dimension == 0) model.requirements.dimension = model.reference.dimension;
  return model;
}

// For the expected, the lowest and the highest size exponent.
struct EstimateRange {
  FleetEstimate expected;
  FleetEstimate best;
  FleetEstimate worst;
};

CommandResult FormatPlan(const CapacityModel& model, const EstimateRange& range,
                         bool is_fleet_fixed, bool is_utilization_assumed) {
  const auto& [fleet, best, worst] = range;
  const GrowthModel& growth = model.growth;
  const double size_ratio = model.requirements.vector_count / model.reference.vector_count;
  CommandResult result{
      .json = {{"servers", fleet.server_count},
               {"servers_range", {best.server_count, worst.server_count}},
               {"clusters", fleet.cluster_count},
               {"utilization", model.requirements.max_utilization},
               {"binding_resource", fleet.demands.front().name},
               {"goodput_qps", fleet.goodput_qps},
               {"saturation_qps", fleet.saturation_qps},
               {"reads_per_query", fleet.reads_per_query},
               {"bytes_read_per_query", fleet.bytes_per_query},
               {"cpu_ms_per_query", fleet.cpu_ms_per_query},
               {"nodes_per_query", fleet.nodes_per_query},
               {"size_ratio", size_ratio},
               {"size_exponent", growth.size_exponent},
               {"size_exponent_range", {growth.min_size_exponent, growth.max_size_exponent}},
               {"fan_out_exponent", growth.fan_out_exponent},
               {"fan_out_size_exponent", growth.fan_out_size_exponent},
               {"fixed_cpu_ms", growth.fixed_cpu_ms}}};
  std::vector<std::vector<std::string>> rows = {{"RESOURCE", "SERVERS NEEDED, WITHOUT SPARES"}};
  for (const ResourceDemand& demand : fleet.demands) {
    result.json["servers_by_resource"][demand.name] = demand.server_count;
    rows.push_back({std::string(demand.name), absl::StrFormat("%.1f", demand.server_count)});
  }
  std::string range_text =
      absl::StrFormat("%d to %d servers", best.server_count, worst.server_count);
  if (is_fleet_fixed) {
    result.json["goodput_qps_range"] = {worst.goodput_qps, best.goodput_qps};
    range_text = absl::StrFormat("%.0f to %.0f queries/s", worst.goodput_qps, best.goodput_qps);
  }
  std::string conditions;
  if (fleet.cluster_count > 1) {
    absl::StrAppendFormat(&conditions, "They must form %d clusters, each with the whole index.\n",
                          fleet.cluster_count);
  }
  if (is_utilization_assumed) {
    absl::StrAppendFormat(&conditions,
                          "This assumes that the service level holds at %.0f%% utilization; "
                          "bench --find-goodput measures that limit.\n",
                          100 * model.requirements.max_utilization);
  }
  result.text = absl::StrFormat(
      "%d servers sustain %.0f queries/s with %d down, and saturate at %.0f. The binding resource "
      "is %s.\n%s"
      "Per query: %.2f MB in %.0f reads, %.2f ms of CPU, %.2f nodes.\n"
      "This is an extrapolation to %.3g times the measured size, with reads growing as size^%.3f.\n"
      "Range: %s, for exponents from %.3f to %.3f.\n\n%s",
      fleet.server_count, fleet.goodput_qps, model.requirements.spare_server_count,
      fleet.saturation_qps, fleet.demands.front().name, conditions, fleet.bytes_per_query / 1e6,
      fleet.reads_per_query, fleet.cpu_ms_per_query, fleet.nodes_per_query, size_ratio,
      growth.size_exponent, range_text, growth.min_size_exponent, growth.max_size_exponent,
      FormatTable(rows));
  return result;
}

absl::StatusOr<CommandResult> RunPlan(const GlobalOptions&, const PlanArguments& arguments) {
  ASSIGN_OR_RETURN(CapacityModel model, BuildModel(arguments));
  std::optional<double> utilization = arguments.utilization;
  if (!utilization) {
    ASSIGN_OR_RETURN(utilization, ReadMeasuredUtilization(arguments));
  }
  if (utilization) model.requirements.max_utilization = *utilization;
  if (arguments.server_count && *arguments.server_count <= model.requirements.spare_server_count) {
    return absl::InvalidArgumentError("--servers must exceed --spare-servers");
  }
  const auto estimate_fleet = [&](double size_exponent) -> absl::StatusOr<FleetEstimate> {
    CapacityModel variant = model;
    variant.growth.size_exponent = size_exponent;
    if (arguments.server_count) return variant.EstimateFleet(*arguments.server_count);
    return variant.FindSmallestFleet();
  };
  EstimateRange range;
  ASSIGN_OR_RETURN(range.expected, estimate_fleet(model.growth.size_exponent));
  ASSIGN_OR_RETURN(range.best, estimate_fleet(model.growth.min_size_exponent));
  ASSIGN_OR_RETURN(range.worst, estimate_fleet(model.growth.max_size_exponent));
  return FormatPlan(model, range, arguments.server_count.has_value(), !utilization.has_value());
}

CLI::Option* AddQuantity(CLI::App& command, const std::string& name, double& field,
                         const std::string& description) {
  return command.add_option(name, field, description)->check(MakeRangeValidator(1e-3, 1e18));
}

void AddRequirementOptions(CLI::App& command, PlanArguments& arguments) {
  FleetRequirements& requirements = arguments.requirements;
  AddQuantity(command, "--vectors", requirements.vector_count, "Such as 200e9")->required();
  AddQuantity(command, "--rate", requirements.rate_qps, "Queries per second")->required();
  AddQuantity(command, "--dimension", requirements.dimension, "Default: as measured");
  AddKRangeOption(command, "-k", arguments.k_range, "Default: as measured");
  command.add_option("--servers", arguments.server_count, "Predict the goodput of this fleet");
  command
      .add_option("--utilization", arguments.utilization,
                  "Goodput / saturation rate (default: that of bench --find-goodput, at most 0.7; "
                  "without one, 0.45)")
      ->check(MakeRangeValidator(0.01, 1));
  command.add_option("--versions", requirements.version_count, "Loaded at one time")
      ->check(CLI::Range(1, 64));
  command
      .add_option("--spare-servers", requirements.spare_server_count, "Servers that may be down")
      ->check(CLI::Range(0, 10'000));
}

void AddHardwareOptions(CLI::App& command, ServerHardware& hardware) {
  AddQuantity(command, "--cores", hardware.core_count, "Per server, as fast as those measured");
  AddQuantity(command, "--ram-bytes", hardware.ram_bytes, "Per server");
  AddQuantity(command, "--ram-bytes-per-s", hardware.ram_bytes_per_second, "Per server");
  AddQuantity(command, "--drives", hardware.drive_count, "Per server");
  AddQuantity(command, "--drive-bytes", hardware.drive_bytes, "Per drive");
  AddQuantity(command, "--drive-bytes-per-s", hardware.drive_bytes_per_second, "Per drive");
  AddQuantity(command, "--drive-reads-per-s", hardware.drive_reads_per_second, "Per drive");
}

}  // namespace

void AddPlanCommand(CommandLine& command_line) {
  auto [command, arguments] = command_line.AddCommand(
      "plan", "Estimate the servers that a workload needs, from measured costs", RunPlan);
  command
      .add_option("--measurement", arguments.measurement_files,
                  "Outputs of bench --json with the list cache off. The largest index is the "
                  "reference, and several sizes or node counts determine the exponents")
      ->required()
      ->check(CLI::ExistingFile)
      ->default_str("");
  AddRequirementOptions(command, arguments);
  AddHardwareOptions(command, arguments.hardware);
  const CLI::Validator is_exponent = MakeRangeValidator(0, 1);
  command.add_option("--size-exponent", arguments.size_exponent, "Reads grow as vectors^this")
      ->check(is_exponent);
  command.add_option("--k-exponent", arguments.growth.k_exponent, "Reads grow as k^this")
      ->check(is_exponent);
  command
      .add_option("--fan-out-exponent", arguments.fan_out_exponent,
                  "Remote nodes per query grow as servers^this")
      ->check(MakeRangeValidator(0, kMaxFanOutExponent));
  command
      .add_option("--fan-out-size-exponent", arguments.fan_out_size_exponent,
                  "Remote nodes per query change as vectors^this")
      ->check(MakeRangeValidator(-1, 1));
  command
      .add_option("--fixed-cpu-ms", arguments.fixed_cpu_ms,
                  "The CPU time of a query that does not grow with its bytes")
      ->check(MakeRangeValidator(0, 100));
  command.add_option("--cpu-ms-per-remote-node", arguments.growth.cpu_ms_per_remote_node)
      ->check(MakeRangeValidator(0, 100));
}

}  // namespace flashvec
