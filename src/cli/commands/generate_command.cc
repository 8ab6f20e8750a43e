// generate: synthetic embeddings.
#include <algorithm>

#include <absl/strings/str_format.h>

#include "cli/command.h"
#include "dataset/generator.h"
#include "dataset/matrix_writer.h"
#include "util/parallel.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr uint64_t kBlockValueCount = uint64_t{1} << 20;

struct GenerateArguments {
  GeneratorOptions generator;
  std::string kind = "items";
  uint64_t first_row = 0;
  uint32_t row_count = 0;
  std::filesystem::path output;
  size_t thread_count = GetAvailableCpuCount();
};

absl::StatusOr<CommandResult> RunGenerate(const GlobalOptions&,
                                          const GenerateArguments& arguments) {
  if (arguments.output.extension() != ".fbin") {
    return absl::InvalidArgumentError("--output must end in .fbin: " + arguments.output.string());
  }
  ASSIGN_OR_RETURN(const auto generator, EmbeddingGenerator::Create(arguments.generator));
  const auto generate_rows = arguments.kind == "items" ? &EmbeddingGenerator::GenerateItems
                                                       : &EmbeddingGenerator::GenerateQueries;
  const size_t dimension = arguments.generator.dimension;
  const uint64_t block_row_count = kBlockValueCount / dimension;
  const uint64_t row_count = arguments.row_count;
  ASSIGN_OR_RETURN(auto writer, MatrixWriter<float>::Create(arguments.output, dimension));
  std::vector<Matrix> blocks(arguments.thread_count);
  for (uint64_t row = 0; row < row_count; row += blocks.size() * block_row_count) {
    RunInParallel(blocks.size(), blocks.size(), [&](size_t index) {
      const uint64_t first_row = std::min(row + index * block_row_count, row_count);
      blocks[index] = (generator.*generate_rows)(arguments.first_row + first_row,
                                                 std::min(block_row_count, row_count - first_row));
    });
    for (const Matrix& block : blocks) {
      RETURN_IF_ERROR(writer.AppendRows({block.data(), block.row_count() * dimension}));
    }
  }
  RETURN_IF_ERROR(writer.Finish());
  return CommandResult{.json = {{"row_count", row_count}, {"dimension", dimension}},
                       .text = absl::StrFormat("Wrote %d %s of dimension %d to %s.\n", row_count,
                                               arguments.kind, dimension, arguments.output)};
}

}  // namespace

void AddGenerateCommand(CommandLine& command_line) {
  auto [command, arguments] = command_line.AddCommand(
      "generate", "Write synthetic embeddings shaped like those of a recommender", RunGenerate);
  GeneratorOptions& generator = arguments.generator;
  command.add_option("--output", arguments.output, "A .fbin file")->type_name("FILE")->required();
  command.add_option("--count", arguments.row_count, "Rows to write")->required()->default_str("");
  command.add_option("--kind", arguments.kind)->check(CLI::IsMember({"items", "queries"}));
  command.add_option("--first-row", arguments.first_row,
                     "A row depends only on its index, so files can be written independently");
  command.add_option("--dimension", generator.dimension);
  command.add_option("--seed", generator.seed, "Items and their queries need the same seed");
  command.add_option("--norm-sigma", generator.norm_sigma, "Spread of the items' log-norms");
  command.add_option("--drift", generator.drift, "Moves the topics, as retraining does");
  command.add_option("--rotation-seed", generator.rotation_seed,
                     "Not 0: rotates all vectors, as a new model does");
  command.add_option("--query-hardness", generator.query_hardness, "0 to 1");
  command.add_option("--threads", arguments.thread_count)->check(CLI::Range(1, 1024));
}

}  // namespace flashvec
