// Reading, editing and writing TOML files, without knowledge of their keys.
#pragma once

#include <filesystem>
#include <string_view>
#include <vector>

#include <absl/status/statusor.h>
#include <toml++/toml.h>

namespace flashvec {

absl::StatusOr<toml::table> ReadTomlFile(const std::filesystem::path& path);

// Replaces the file atomically. Only its owner may read it, because it may hold credentials.
absl::Status WriteTomlFile(const std::filesystem::path& path, const toml::table& document);

// Returns the table `section` of `document`, which it creates or replaces if there is none.
toml::table& GetSection(toml::table& document, std::string_view section);

// Applies "section.key=value". A value that is not valid TOML is a string, so it needs no quotes.
absl::Status ApplyAssignment(std::string_view assignment, toml::table& document);

template <typename Element>
toml::array MakeTomlArray(const std::vector<Element>& elements) {
  toml::array array;
  for (const Element& element : elements) array.push_back(element);
  return array;
}

}  // namespace flashvec
