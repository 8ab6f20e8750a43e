// Finds vectors of a known dimension in text that no reader supports. The scanners are lexical,
// accept malformed text and UTF-16, and take consecutive blocks of any size in bounded memory.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace flashvec {

// Keeps evenly spaced rows of a file, including the first and the last.
class TextRowSample {
 public:
  // `values` has the components of one vector, and possibly a few adjacent numbers.
  void AddRow(std::span<const float> values, bool has_id);

  uint64_t row_count() const { return row_count_; }
  bool has_ids() const { return has_ids_; }
  const std::vector<std::vector<float>>& rows() const { return rows_; }

 private:
  std::vector<std::vector<float>> rows_;
  uint64_t row_count_ = 0;
  uint64_t stride_ = 1;
  bool has_ids_ = false;
};

// Adjacent names that differ only in an index, such as "e0" to "e127", or "x" to "z".
class ComponentNames {
 public:
  // Returns false, and changes nothing, if `name` has no index or is not of this series.
  bool AddName(std::string_view name);
  bool HasDimension(size_t dimension) const;

 private:
  std::string mask_;
  size_t name_count_ = 0;
  uint32_t min_index_ = UINT32_MAX;
  uint32_t max_index_ = 0;
};

// Finds sequences of numbers in the lines of a table, and in brackets. Columns with unrelated
// names, such as those of metrics, are not components. `sample` must outlive the scanner.
class DelimitedTextScanner {
 public:
  DelimitedTextScanner(size_t dimension, TextRowSample& sample)
      : dimension_(dimension), sample_(sample) {}

  // The last block must end with a newline.
  void ScanBlock(std::string_view block);

 private:
  struct Header {
    ComponentNames component_names;
    bool is_blank = true;
    // The tokens that are not numbers.
    size_t word_count = 0;
    bool has_components = false;
    bool has_id = false;
  };

  void AddByte(char byte);
  void EndToken();
  void EndSequence();
  void EndLine();
  std::span<const float> FindVector() const;

  const size_t dimension_;
  TextRowSample& sample_;
  std::string token_;
  std::vector<float> numbers_;
  bool is_bracketed_ = false;
  bool follows_zero_byte_ = false;
  // Counts the semicolons and tabs of the current line.
  size_t delimiter_count_ = 0;
  bool has_decimal_comma_ = false;
  // The header is the line before the first fraction that has component names, or the most words.
  bool has_seen_fraction_ = false;
  Header header_;
  Header current_line_;
};

// Finds JSON objects with one field for each component. A field has one value, or the values of
// all rows. `sample` must outlive the scanner.
class JsonComponentScanner {
 public:
  JsonComponentScanner(size_t dimension, TextRowSample& sample)
      : dimension_(dimension), sample_(sample) {}

  void ScanBlock(std::string_view block);

 private:
  struct Object {
    ComponentNames component_names;
    // For each component name, its first values and its last one.
    std::vector<std::vector<float>> columns;
    bool has_id = false;
  };

  void StartField();
  void EndValue();
  void EndComponents(Object& object);

  const size_t dimension_;
  TextRowSample& sample_;
  std::string token_;
  // The innermost open objects, outermost first.
  std::vector<Object> objects_;
};

}  // namespace flashvec
