#include "cli/commands/id_arguments.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>

#include "dataset/id_reader.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// More than a denylist or a query accepts; it keeps a wrong file from being read whole.
constexpr uint64_t kMaxIdCount = 10'000'000;

}  // namespace

absl::StatusOr<std::vector<uint64_t>> ReadIdArguments(const std::vector<std::string>& texts,
                                                      const std::string& path) {
  std::vector<uint64_t> ids;
  for (const std::string& text : texts) {
    if (uint64_t id = 0; absl::SimpleAtoi(text, &id)) {
      ids.push_back(id);
    } else if (int64_t signed_id = 0; absl::SimpleAtoi(text, &signed_id)) {
      ids.push_back(static_cast<uint64_t>(signed_id));
    } else {
      return absl::InvalidArgumentError(absl::StrCat("id ", text, " is not a 64-bit integer"));
    }
  }
  if (path.empty()) return ids;

  const InputFile file = MakeLocalFile(path);
  ASSIGN_OR_RETURN(const uint64_t id_count, CountIds(file));
  if (id_count > kMaxIdCount) {
    return absl::InvalidArgumentError(
        absl::StrCat(path, " has ", id_count, " ids; the limit is ", kMaxIdCount));
  }
  ASSIGN_OR_RETURN(const std::vector<uint64_t> file_ids, ReadIds(file, 0, id_count));
  ids.insert(ids.end(), file_ids.begin(), file_ids.end());
  return ids;
}

}  // namespace flashvec
