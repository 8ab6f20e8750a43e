#include "dataset/input_file.h"

#include <sys/stat.h>

#include <filesystem>

#include <absl/strings/str_cat.h>
#include <arrow/filesystem/localfs.h>

namespace flashvec {

std::string NormalizeLocalPath(std::string_view path) {
  const std::filesystem::path absolute_path = std::filesystem::current_path() / path;
  // The parent of a symbolic link is that of its target.
  std::filesystem::path result;
  for (const std::filesystem::path& component : absolute_path) {
    result /= component;
    if (component != "..") continue;
    std::error_code error;  // The reader reports a path that cannot be resolved.
    result = std::filesystem::weakly_canonical(result, error);
    if (error) return absolute_path;
  }
  return result.lexically_normal();
}

InputFile MakeLocalFile(std::string_view path) {
  return {std::make_shared<arrow::fs::LocalFileSystem>(), NormalizeLocalPath(path)};
}

std::string GetFileIdentity(const std::string& path) {
  struct stat status{};
  if (!path.starts_with('/') || stat(path.c_str(), &status) != 0) return path;
  // Some network filesystems, which have no hard links, repeat inode numbers.
  if (S_ISREG(status.st_mode) && status.st_nlink > 1) {
    return absl::StrCat(status.st_dev, ":", status.st_ino);
  }
  std::error_code error;
  const std::filesystem::path target = std::filesystem::canonical(path, error);
  return error ? path : target.string();
}

}  // namespace flashvec
