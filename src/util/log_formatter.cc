#include "util/log_formatter.h"

#include <string>

#include <spdlog/pattern_formatter.h>

#include "util/utf8.h"

namespace flashvec {
namespace {

class EscapingFormatter final : public spdlog::formatter {
 public:
  void format(const spdlog::details::log_msg& message, spdlog::memory_buf_t& output) override {
    const std::string text =
        EscapeUnprintableBytes({message.payload.data(), message.payload.size()});
    spdlog::details::log_msg escaped_message = message;
    escaped_message.payload = text;
    pattern_formatter_.format(escaped_message, output);
  }

  std::unique_ptr<spdlog::formatter> clone() const override { return CreateLogFormatter(); }

 private:
  spdlog::pattern_formatter pattern_formatter_;
};

}  // namespace

std::unique_ptr<spdlog::formatter> CreateLogFormatter() {
  return std::make_unique<EscapingFormatter>();
}

}  // namespace flashvec
