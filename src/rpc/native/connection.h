// The part of the native transport that clients and servers share: frames over TCP or TLS.
#pragma once

#include <memory>
#include <string>
#include <string_view>

#include <absl/status/status.h>
#include <google/protobuf/message_lite.h>
#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/ssl/context.hpp>

#include "rpc/native/frame.h"
#include "rpc/native/tls_session.h"
#include "util/clock.h"

namespace flashvec {

// Must be owned by a shared_ptr; its pending operations keep it alive. Confined to the thread that
// runs its io_context. The virtual methods run from that context, never inside another method.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  // `tls_context` is null for plaintext. Frames sent before a Start method are buffered.
  Connection(asio::io_context& context, asio::ssl::context* tls_context,
             const ConnectionLimits& limits);
  virtual ~Connection() = default;

  // To be connected or assigned before a Start method.
  asio::ip::tcp::socket& socket() { return socket_; }

  void StartAsServer();
  // With TLS, the server's certificate must be valid for `host`.
  void StartAsClient(const std::string& host);

  // Both do nothing on a closed connection. The second returns RESOURCE_EXHAUSTED, and sends
  // nothing, if `message` exceeds the size limit.
  void SendFrame(const FrameHeader& header, std::string_view payload = {});
  absl::Status SendMessage(const FrameHeader& header, const google::protobuf::MessageLite& message);

  // For a protocol other than frames: the first queues `bytes`, and the second sends the queue.
  void AppendOutput(std::string_view bytes);
  void WriteOutput();

  size_t GetPendingOutputBytes() const {
    return active_output_.size() + queued_output_.size() + plaintext_.size() - plaintext_offset_;
  }
  size_t GetOutputCapacity() const {
    return active_output_.capacity() + queued_output_.capacity() + plaintext_.capacity();
  }

  // Discards unsent output and delivers no more frames. The first reason is the one reported.
  void Close(absl::Status reason);

 protected:
  // Called before the frames that the new bytes complete.
  virtual void OnBytesReceived() = 0;
  virtual void OnFrame(const Frame& frame) = 0;
  // The input cannot be parsed, and the rest of it will be discarded.
  virtual void OnProtocolError(const absl::Status& error) = 0;
  // Called when GetPendingOutputBytes has decreased.
  virtual void OnOutputWritten() {}
  // While it returns true after a read, the next one waits for ResumeInput. Something else must
  // then keep the connection alive.
  virtual bool ShouldPauseInput() const { return false; }
  // Called once for a started connection, last.
  virtual void OnClosed(const absl::Status& reason) = 0;

  void ResumeInput();
  bool IsOpen() const { return close_reason_.ok(); }
  bool HasPendingOutput() const { return !active_output_.empty(); }
  void SetMaxPendingOutputBytes(size_t bytes) { limits_.max_pending_output_bytes = bytes; }
  void SetMaxInputPayloadBytes(size_t bytes) { parser_.set_max_payload_bytes(bytes); }

  // For OnBytesReceived. The second hides the bytes from the frame parser.
  std::string_view PeekInput() const { return parser_.GetUnparsedInput(); }
  std::string_view TakeInput() { return parser_.RemoveInput(PeekInput().size()); }

  // For OnFrame.
  std::shared_ptr<const void> ShareLargeInput() const { return parser_.ShareLargeBuffer(); }

  // Keeps reading without parsing. Closing a socket with unread input would reset the connection,
  // and the peer could lose the frame that explains the error.
  void DiscardInput() { is_discarding_input_ = true; }

 private:
  void Start();
  void ReadInput();
  void DecryptInput(std::string_view ciphertext);
  void DeliverFrames();
  // Both return where to write the bytes, or null if the connection is closed.
  char* ExtendOutput(size_t byte_count);
  char* AppendFrame(const FrameHeader& header, size_t payload_bytes);
  void EncryptOutput();
  void FinishWrite();
  void HandleSocketError(const asio::error_code& error);

  ConnectionLimits limits_;
  asio::ip::tcp::socket socket_;
  std::unique_ptr<TlsSession> tls_;
  FrameParser parser_;
  // Frames accumulate in the first buffer while the second is being written.
  std::string queued_output_;
  std::string active_output_;
  // With TLS: large output between the two, which is encrypted in parts from that offset.
  std::string plaintext_;
  size_t plaintext_offset_ = 0;
  // Since FinishWrite last compared the capacities of the buffers with `max_write_bytes_`.
  size_t write_count_ = 0;
  size_t max_write_bytes_ = 0;
  bool is_started_ = false;
  bool is_discarding_input_ = false;
  bool is_input_paused_ = false;
  absl::Status close_reason_;
};

}  // namespace flashvec
