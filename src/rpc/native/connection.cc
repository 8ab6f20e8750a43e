#include "rpc/native/connection.h"

#include <algorithm>
#include <limits>
#include <optional>
#include <utility>

#include <absl/strings/str_cat.h>
#include <asio/write.hpp>

#include "rpc/retryable.h"

namespace flashvec {
namespace {

// An output buffer that a burst has grown beyond this is freed.
constexpr size_t kMaxRetainedOutputBytes = size_t{1} << 20;
// So is one whose capacity exceeds this multiple of each write of a period. A connection would
// otherwise keep the capacity of its largest burst for as long as it is open.
constexpr size_t kMaxCapacityRatio = 4;
constexpr size_t kWritesPerPeriod = 64;
// Takes about 0.3 ms.
constexpr size_t kMaxEncryptedBytes = size_t{512} << 10;

void ClearOutputBuffer(std::string& buffer) {
  buffer.clear();
  if (buffer.capacity() > kMaxRetainedOutputBytes) buffer.shrink_to_fit();
}

absl::Status ToUnavailable(std::string_view operation, const asio::error_code& error) {
  return absl::UnavailableError(absl::StrCat(operation, ": ", error.message()));
}

// Replaces Asio's default completion condition, which splits a write into 64 KiB system calls.
size_t GetMaxTransferBytes(const asio::error_code& error, size_t /*transferred_bytes*/) {
  return error ? 0 : std::numeric_limits<size_t>::max();
}

}  // namespace

Connection::Connection(asio::io_context& context, asio::ssl::context* tls_context,
                       const ConnectionLimits& limits)
    : limits_(limits), socket_(context), parser_(limits.max_message_bytes) {
  if (tls_context != nullptr) tls_ = std::make_unique<TlsSession>(*tls_context);
}

void Connection::StartAsServer() { Start(); }

void Connection::StartAsClient(const std::string& host) {
  if (tls_) {
    if (absl::Status status = tls_->StartAsClient(host); !status.ok()) Close(std::move(status));
  }
  Start();
}

void Connection::Start() {
  asio::error_code option_error;
  if (socket_.set_option(asio::ip::tcp::no_delay(true), option_error)) {
    Close(ToUnavailable("TCP_NODELAY", option_error));
  }
  is_started_ = true;
  WriteOutput();
  ReadInput();
}

void Connection::ResumeInput() {
  if (!is_input_paused_ || (IsOpen() && ShouldPauseInput())) return;
  is_input_paused_ = false;
  ReadInput();
}

// A read is pending once the connection closes, so its handler is the one caller of OnClosed.
void Connection::ReadInput() {
  auto on_read = [self = shared_from_this()](const asio::error_code& error, size_t byte_count) {
    if (error) self->HandleSocketError(error);
    if (self->IsOpen() && !self->is_discarding_input_) {
      self->parser_.CommitInput(byte_count);
      if (self->tls_) {
        self->DecryptInput(self->parser_.RemoveInput(byte_count));
      } else {
        self->DeliverFrames();
      }
    }
    if (!self->IsOpen()) return self->OnClosed(self->close_reason_);
    self->is_input_paused_ = self->ShouldPauseInput();
    if (!self->is_input_paused_) self->ReadInput();
  };
  // An empty parser shrinks its buffer.
  if (is_discarding_input_) TakeInput();
  const std::span<char> space = parser_.PrepareInput();
  socket_.async_read_some(asio::buffer(space.data(), space.size()), std::move(on_read));
}

void Connection::DecryptInput(std::string_view ciphertext) {
  tls_->AddInput(ciphertext);
  absl::StatusOr<size_t> byte_count = 0;
  while (IsOpen() && !is_discarding_input_) {
    byte_count = tls_->Decrypt(parser_.PrepareInput());
    if (!byte_count.ok() || *byte_count == 0) break;
    parser_.CommitInput(*byte_count);
    DeliverFrames();
  }
  // Sends the next handshake messages, the frames that have waited for them, or an alert.
  WriteOutput();
  if (!byte_count.ok()) Close(byte_count.status());
}

void Connection::DeliverFrames() {
  OnBytesReceived();
  while (IsOpen() && !is_discarding_input_) {
    const absl::StatusOr<std::optional<Frame>> frame = parser_.ParseFrame();
    if (!frame.ok()) {
      DiscardInput();
      OnProtocolError(frame.status());
    } else if (frame->has_value()) {
      OnFrame(**frame);
    } else {
      return;
    }
  }
}

void Connection::SendFrame(const FrameHeader& header, std::string_view payload) {
  char* output = AppendFrame(header, payload.size());
  if (output == nullptr) return;
  std::ranges::copy(payload, output);
  WriteOutput();
}

absl::Status Connection::SendMessage(const FrameHeader& header,
                                     const google::protobuf::MessageLite& message) {
  const size_t payload_bytes = message.ByteSizeLong();
  if (payload_bytes > limits_.max_message_bytes) {
    return MarkNotRetryable(absl::ResourceExhaustedError(
        absl::StrCat("a message of ", payload_bytes, " bytes exceeds the limit of ",
                     limits_.max_message_bytes)));
  }
  if (char* output = AppendFrame(header, payload_bytes)) {
    message.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(output));
    WriteOutput();
  }
  return absl::OkStatus();
}

void Connection::AppendOutput(std::string_view bytes) {
  if (char* output = ExtendOutput(bytes.size())) bytes.copy(output, bytes.size());
}

char* Connection::AppendFrame(const FrameHeader& header, size_t payload_bytes) {
  char* output = ExtendOutput(kFrameHeaderBytes + payload_bytes);
  if (output == nullptr) return nullptr;
  EncodeFrameHeader(header, static_cast<uint32_t>(payload_bytes), output);
  return output + kFrameHeaderBytes;
}

char* Connection::ExtendOutput(size_t byte_count) {
  const size_t offset = queued_output_.size();
  const size_t end = offset + byte_count;
  if (GetPendingOutputBytes() + byte_count > limits_.max_pending_output_bytes) {
    Close(absl::UnavailableError(absl::StrCat("the peer has left more than ",
                                              limits_.max_pending_output_bytes, " bytes unread")));
  }
  if (!IsOpen()) return nullptr;
  queued_output_.resize(end);
  return &queued_output_[offset];
}

// Asio attempts the write immediately but defers its handler. So the first frame of a burst leaves
// without delay, and all others that the current event produces leave in one more write.
void Connection::WriteOutput() {
  if (!is_started_ || !IsOpen() || !active_output_.empty()) return;
  if (tls_) {
    EncryptOutput();
  } else if (!queued_output_.empty()) {
    active_output_.swap(queued_output_);
  }
  if (active_output_.empty()) return;
  auto on_written = [self = shared_from_this()](const asio::error_code& error, size_t) {
    if (error) self->HandleSocketError(error);
    self->FinishWrite();
    self->WriteOutput();
    if (self->IsOpen()) self->OnOutputWritten();
  };
  asio::async_write(socket_, asio::buffer(active_output_), GetMaxTransferBytes,
                    std::move(on_written));
}

void Connection::FinishWrite() {
  max_write_bytes_ = std::max(max_write_bytes_, active_output_.size());
  ClearOutputBuffer(active_output_);
  if (++write_count_ < kWritesPerPeriod) return;
  for (std::string* buffer : {&active_output_, &queued_output_}) {
    if (buffer->capacity() > kMaxCapacityRatio * max_write_bytes_) buffer->shrink_to_fit();
  }
  write_count_ = 0;
  max_write_bytes_ = 0;
}

void Connection::EncryptOutput() {
  tls_->FlushOutput(active_output_);
  if (!tls_->IsHandshakeComplete()) return;
  if (plaintext_.empty() && queued_output_.size() > kMaxEncryptedBytes) {
    plaintext_.swap(queued_output_);
  }
  const std::string_view part =
      plaintext_.empty()
          ? queued_output_
          : std::string_view(plaintext_).substr(plaintext_offset_, kMaxEncryptedBytes);
  if (part.empty()) return;
  if (absl::Status status = tls_->Encrypt(part, active_output_); !status.ok()) {
    Close(std::move(status));
  }
  if (plaintext_.empty()) return ClearOutputBuffer(queued_output_);
  plaintext_offset_ += part.size();
  if (plaintext_offset_ < plaintext_.size()) return;
  std::string().swap(plaintext_);
  plaintext_offset_ = 0;
}

void Connection::HandleSocketError(const asio::error_code& error) {
  const bool is_handshaking = tls_ && !tls_->IsHandshakeComplete();
  Close(ToUnavailable(is_handshaking ? "TLS handshake" : "connection lost", error));
}

void Connection::Close(absl::Status reason) {
  if (!IsOpen()) return;
  close_reason_ = std::move(reason);
  asio::error_code ignored;
  std::ignore = socket_.close(ignored);
  ResumeInput();
}

}  // namespace flashvec
