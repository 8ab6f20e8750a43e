#include "cli/commands/id_arguments.h"

#include "dataset/id_list.h"
#include "dataset/scalar_type.h"
#include "util/status_macros.h"

namespace flashvec {

absl::StatusOr<std::vector<uint64_t>> ReadIdArguments(const std::vector<std::string>& texts,
                                                      const std::string& path,
                                                      const std::string& id_column) {
  std::vector<uint64_t> ids;
  for (const std::string& text : texts) {
    ASSIGN_OR_RETURN(ids.emplace_back(), ParseId(text));
  }
  if (path.empty()) return ids;
  ASSIGN_OR_RETURN(const std::vector<uint64_t> file_ids,
                   ReadIdList(MakeLocalFile(path), {.id_column = id_column}));
  ids.insert(ids.end(), file_ids.begin(), file_ids.end());
  return ids;
}

}  // namespace flashvec
