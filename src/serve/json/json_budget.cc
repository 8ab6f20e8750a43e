#include "serve/json/json_budget.h"

#include <algorithm>
#include <string>

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_format.h>
#include <nlohmann/json.hpp>

#include "util/status_macros.h"

namespace flashvec {
namespace {

// Counts without building a document, and stops beyond the limit.
class ValueCounter final : public nlohmann::json::json_sax_t {
 public:
  explicit ValueCounter(size_t max_count) : max_count_(max_count) {}

  absl::Status GetStatus() const {
    if (count_ <= max_count_) return absl::OkStatus();
    return absl::InvalidArgumentError(
        absl::StrFormat("the body has more than %d values, of which at least %d are in '%s'",
                        max_count_, largest_field_count_, largest_field_));
  }

  bool null() override { return CountValue(); }
  bool boolean(bool) override { return CountValue(); }
  bool number_integer(number_integer_t) override { return CountValue(); }
  bool number_unsigned(number_unsigned_t) override { return CountValue(); }
  bool number_float(number_float_t, const string_t&) override { return CountValue(); }
  bool string(string_t&) override { return CountValue(); }
  bool binary(binary_t&) override { return CountValue(); }
  bool start_object(size_t) override { return EnterContainer(); }
  bool start_array(size_t) override { return EnterContainer(); }
  bool end_object() override { return --depth_ >= 0; }
  bool end_array() override { return --depth_ >= 0; }
  bool key(string_t& name) override {
    constexpr size_t kMaxNameBytes = 100;
    if (depth_ == 1) {
      field_ = name.substr(0, kMaxNameBytes);
      field_count_ = 0;
    }
    return CountValue();
  }
  // The request's parser reports it, at the same position.
  bool parse_error(size_t, const std::string&, const nlohmann::json::exception&) override {
    return false;
  }

 private:
  bool EnterContainer() {
    ++depth_;
    return CountValue();
  }

  bool CountValue() {
    if (++field_count_ > largest_field_count_) {
      largest_field_count_ = field_count_;
      largest_field_ = field_;
    }
    return ++count_ <= max_count_;
  }

  const size_t max_count_;
  size_t count_ = 0;
  int depth_ = 0;
  std::string field_;
  size_t field_count_ = 0;
  std::string largest_field_;
  size_t largest_field_count_ = 0;
};

// Each key or value but the root follows one of these characters, which strings can have too.
size_t ComputeMaxValueCount(std::string_view text) {
  return 1 + std::ranges::count_if(text, [](char character) {
           return character == ',' || character == ':' || character == '[' || character == '{';
         });
}

}  // namespace

absl::Status JsonBudget::RunParser(std::string_view text, size_t max_value_count,
                                   absl::FunctionRef<absl::Status()> parse) {
  if (text.size() <= std::min(max_value_count, kMaxQueryJsonValueCount)) return parse();
  size_t value_count = ComputeMaxValueCount(text);
  if (value_count > max_value_count) {
    ValueCounter counter(max_value_count);
    nlohmann::json::sax_parse(text, &counter);
    RETURN_IF_ERROR(counter.GetStatus());
    value_count = max_value_count;
  }
  if (value_count <= kMaxQueryJsonValueCount) return parse();

  std::unique_lock lock(mutex_);
  values_released_.wait(
      lock, [&] { return reserved_value_count_ + value_count <= kMaxWriteJsonValueCount; });
  reserved_value_count_ += value_count;
  lock.unlock();
  const absl::Cleanup release_values = [&] {
    lock.lock();
    reserved_value_count_ -= value_count;
    values_released_.notify_all();
  };
  return parse();
}

}  // namespace flashvec
