#include "dataset/input_file.h"

#include <filesystem>

#include <arrow/filesystem/localfs.h>

namespace flashvec {

InputFile MakeLocalFile(std::string_view path) {
  return {std::make_shared<arrow::fs::LocalFileSystem>(),
          (std::filesystem::current_path() / path).string()};
}

}  // namespace flashvec
