#include "cli/config/config_document.h"

#include <fstream>
#include <string>
#include <system_error>

#include <absl/strings/str_cat.h>

namespace flashvec {

absl::StatusOr<toml::table> ReadTomlFile(const std::filesystem::path& path) {
  if (std::error_code error; !std::filesystem::is_regular_file(path, error)) {
    return absl::NotFoundError(absl::StrCat("configuration ", path.string(), " is not a file"));
  }
  try {
    return toml::parse_file(path.string());
  } catch (const toml::parse_error& error) {
    // The parser's description quotes the input, which may be a credential.
    const toml::source_position position = error.source().begin;
    return absl::InvalidArgumentError(
        position ? absl::StrCat(path.string(), ": invalid TOML at line ", position.line,
                                ", column ", position.column)
                 : absl::StrCat("cannot read configuration ", path.string()));
  }
}

absl::Status WriteTomlFile(const std::filesystem::path& path, const toml::table& document) {
  using std::filesystem::perms;
  const std::filesystem::path temporary_path = path.string() + ".tmp";
  std::error_code error;
  std::ofstream file(temporary_path);
  std::filesystem::permissions(temporary_path, perms::owner_read | perms::owner_write, error);
  file << document << '\n';
  file.close();
  if (!file) error.assign(errno, std::generic_category());
  if (!error) std::filesystem::rename(temporary_path, path, error);
  return absl::ErrnoToStatus(error.value(), "cannot write " + path.string());
}

toml::table& GetSection(toml::table& document, std::string_view section) {
  if (!document[section].is_table()) document.insert_or_assign(section, toml::table{});
  return *document[section].as_table();
}

absl::Status ApplyAssignment(std::string_view assignment, toml::table& document) {
  const size_t equals = assignment.find('=');
  const size_t dot = assignment.substr(0, equals).find('.');
  if (equals == std::string_view::npos || dot == std::string_view::npos) {
    return absl::InvalidArgumentError("--set expects section.key=value");
  }
  toml::table& section = GetSection(document, assignment.substr(0, dot));
  const std::string_view key = assignment.substr(dot + 1, equals - dot - 1);
  const std::string_view value = assignment.substr(equals + 1);
  try {
    section.insert_or_assign(key, toml::parse(absl::StrCat("value = ", value)).at("value"));
  } catch (const toml::parse_error&) {
    section.insert_or_assign(key, std::string(value));
  }
  return absl::OkStatus();
}

}  // namespace flashvec
