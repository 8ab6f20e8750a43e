#pragma once

#include <memory>

#include <spdlog/formatter.h>

namespace flashvec {

// spdlog's default pattern, with each message on one line; see EscapeUnprintableBytes.
std::unique_ptr<spdlog::formatter> CreateLogFormatter();

}  // namespace flashvec
