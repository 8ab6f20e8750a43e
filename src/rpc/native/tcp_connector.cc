#include "rpc/native/tcp_connector.h"

#include <algorithm>
#include <future>
#include <thread>
#include <utility>

#include <absl/container/node_hash_map.h>
#include <absl/strings/str_cat.h>

namespace flashvec {
namespace {

using asio::ip::tcp;
using std::chrono::milliseconds;

// RFC 8305's delay before the next address is tried in parallel. A lookup gets as long before the
// addresses of the previous one are used.
constexpr Duration kFallbackDelay = milliseconds(250);
constexpr Duration kMinLookupPollInterval = std::chrono::microseconds(250);

// The lookups of one io_context, at most one running for each host. They use detached threads,
// because getaddrinfo cannot be cancelled: Asio's resolver runs all lookups on one thread, and
// joins it when the context is destroyed.
class LookupCache : public asio::execution_context::service {
 public:
  struct Entry {
    std::future<absl::StatusOr<IpAddresses>> pending_lookup;
    absl::StatusOr<IpAddresses> addresses;

    // A failure of the name server keeps the previous addresses.
    void CollectResult() {
      if (!pending_lookup.valid() ||
          pending_lookup.wait_for(Duration::zero()) != std::future_status::ready) {
        return;
      }
      absl::StatusOr<IpAddresses> result = pending_lookup.get();
      if (!absl::IsUnavailable(result.status()) || !addresses.ok()) addresses = std::move(result);
    }
  };

  // NOLINTNEXTLINE(bugprone-throwing-static-initialization): the constructor is empty.
  static inline asio::execution_context::id id;

  explicit LookupCache(asio::execution_context& context) : service(context) {}

  static Entry& GetEntry(asio::execution_context& context, const std::string& host) {
    return asio::use_service<LookupCache>(context).entries_[host];
  }

 private:
  void shutdown() override {}

  absl::node_hash_map<std::string, Entry> entries_;
};

}  // namespace

absl::StatusOr<IpAddresses> ResolveHost(const std::string& host) {
  asio::io_context context;
  asio::error_code error;
  IpAddresses addresses;
  for (const auto& entry :
       tcp::resolver(context).resolve(host, "0", tcp::resolver::numeric_service, error)) {
    addresses.push_back(entry.endpoint().address());
  }
  if (!addresses.empty()) return addresses;
  return error == asio::error::host_not_found ? absl::NotFoundError(error.message())
                                              : absl::UnavailableError(error.message());
}

TcpConnector::TcpConnector(asio::io_context& context, HostPort server, uint64_t first_address_index,
                           Callbacks callbacks)
    : context_(context),
      server_(std::move(server)),
      first_address_index_(first_address_index),
      callbacks_(std::move(callbacks)),
      timer_(context) {}

void TcpConnector::Start(HostResolver resolve_host) {
  asio::error_code parse_error;
  const asio::ip::address address = asio::ip::make_address(server_.host, parse_error);
  if (!parse_error) return ConnectToAddresses({address});
  LookupCache::Entry& entry = LookupCache::GetEntry(context_, server_.host);
  entry.CollectResult();
  if (!entry.pending_lookup.valid()) {
    std::packaged_task lookup(resolve_host);
    auto result = lookup.get_future();
    try {
      std::thread(std::move(lookup), server_.host).detach();
      entry.pending_lookup = std::move(result);
    } catch (const std::system_error& error) {
      if (!entry.addresses.ok()) entry.addresses = absl::UnavailableError(error.what());
    }
  }
  ScheduleAction(kMinLookupPollInterval, &TcpConnector::PollLookup);
}

void TcpConnector::PollLookup() {
  LookupCache::Entry& entry = LookupCache::GetEntry(context_, server_.host);
  entry.CollectResult();
  const Duration elapsed = Clock::now() - start_time_;
  if (entry.pending_lookup.valid() && (!entry.addresses.ok() || elapsed < kFallbackDelay)) {
    ScheduleAction(std::clamp(elapsed / 4, kMinLookupPollInterval, kFallbackDelay / 4),
                   &TcpConnector::PollLookup);
  } else if (entry.addresses.ok()) {
    ConnectToAddresses(*entry.addresses);
  } else {
    ReportResult(entry.addresses.status());
  }
}

void TcpConnector::ConnectToAddresses(IpAddresses addresses) {
  addresses_ = std::move(addresses);
  callbacks_.on_resolved();
  ConnectToNextAddress();
}

void TcpConnector::ConnectToNextAddress() {
  if (sockets_.size() == addresses_.size()) return;
  const tcp::endpoint endpoint(
      addresses_[(first_address_index_ + sockets_.size()) % addresses_.size()], server_.port);
  tcp::socket& socket = sockets_.emplace_back(context_);
  socket.async_connect(endpoint,
                       [weak_self = weak_from_this(), &socket](const asio::error_code& error) {
                         const std::shared_ptr<TcpConnector> self = weak_self.lock();
                         if (self == nullptr) return;
                         self->refusal_count_ += error == asio::error::connection_refused;
                         if (!error) {
                           self->ReportResult(std::move(socket));
                         } else if (++self->failure_count_ == self->addresses_.size()) {
                           self->ReportResult(absl::UnavailableError(error.message()));
                         } else {
                           self->ConnectToNextAddress();
                         }
                       });
  ScheduleAction(kFallbackDelay, &TcpConnector::ConnectToNextAddress);
}

void TcpConnector::ScheduleAction(Duration delay, void (TcpConnector::*action)()) {
  timer_.expires_after(delay);
  timer_.async_wait([weak_self = weak_from_this(), action](const asio::error_code& error) {
    if (const auto self = weak_self.lock(); self != nullptr && !error) (*self.*action)();
  });
}

void TcpConnector::ReportResult(absl::StatusOr<tcp::socket> result) {
  if (!result.ok()) {
    result = absl::UnavailableError(absl::StrCat("cannot connect: ", result.status().message()));
  }
  if (const auto on_finished = std::exchange(callbacks_.on_finished, nullptr)) {
    on_finished(std::move(result));
  }
}

}  // namespace flashvec
