// The C++ client. This header depends only on the standard library.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

namespace flashvec {

// The values are gRPC's status codes.
enum class ErrorCode {
  kOk = 0,
  // The client was destroyed first.
  kCancelled = 1,
  // An attempt of a write had no reply, and a later one was refused.
  kUnknown = 2,
  kInvalidArgument = 3,
  kDeadlineExceeded = 4,
  kNotFound = 5,
  kPermissionDenied = 7,
  // The cluster is overloaded and did not admit the query, or the index accepts no further writes
  // until it has been compacted.
  kResourceExhausted = 8,
  // The model tag is not served.
  kFailedPrecondition = 9,
  kInternal = 13,
  kUnavailable = 14,
  kUnauthenticated = 16,
};

// Returns a name such as "DEADLINE_EXCEEDED".
std::string GetErrorCodeName(ErrorCode code);

struct ClientOptions {
  // The "host:port" of one or more nodes, or of a TCP load balancer before them.
  std::vector<std::string> addresses;
  std::string token;
  // PEM certificates that sign the nodes' certificates. If set, connections use TLS.
  std::filesystem::path tls_ca_file;
  // Permits plaintext connections to addresses other than loopback.
  bool allow_insecure = false;
  // Each thread has one connection to every node. A node spreads their queries over its cores.
  size_t thread_count = 1;
  // Further queries fail with kResourceExhausted. As many writes may be pending.
  size_t max_pending_query_count = 65536;
  // The client loads the home table of each index that it searches, at most 10 MB,
  // to find the nodes that hold a query's lists. With a larger table than this, it sends
  // the index's queries to any node, which forwards them.
  size_t max_routing_table_bytes = size_t{256} << 20;
  // Presented for writes. If only one of the two tokens is set, it is presented for all calls.
  std::string write_token;
  // Also uses the nodes that `addresses` do not lead to, at their advertised addresses and under
  // the same TLS rules. Otherwise the client contacts no other address.
  bool discover_nodes = true;
};

enum class SearchPriority {
  // kInteractive for a timeout of up to 250 ms, and kBatch above.
  kFromTimeout = 0,
  // Runs before all batch queries, and is refused at once if it would wait long.
  kInteractive = 1,
  // Uses the capacity that is left, and waits for up to half of its timeout.
  kBatch = 2,
};

using Date = std::chrono::sys_days;
using Timestamp = std::chrono::sys_time<std::chrono::microseconds>;

// Must be of the attribute's type, or convert to it exactly. A filter compares the elements of a
// list, so its values are no lists.
using AttributeValue = std::variant<bool, int64_t, std::string, double, Date, Timestamp,
                                    std::vector<int64_t>, std::vector<std::string>>;

struct AttributeArray {
  std::string name;
  // One for each id; std::nullopt is null.
  std::vector<std::optional<AttributeValue>> values;
};

// Strings are ordered bytewise, and false precedes true.
enum class FilterOperator {
  kEqual = 1,
  kNotEqual = 2,
  kIn = 3,
  kNotIn = 4,
  kLess = 5,
  kLessOrEqual = 6,
  kGreater = 7,
  kGreaterOrEqual = 8,
  // Takes one boolean: whether the attribute is not null.
  kExists = 9,
  // These three take `filters` instead of an attribute and values.
  kAnd = 10,
  kOr = 11,
  // Takes one filter, and holds exactly where that does not.
  kNot = 12,
};

// A null meets only kExists with the value false. A list meets kNotEqual and kNotIn if all of its
// elements do, and the other comparisons if any does.
struct FilterCondition {
  std::string attribute;
  FilterOperator op = FilterOperator::kEqual;
  // Any number for kIn and kNotIn, and otherwise one.
  std::vector<AttributeValue> values;
  // Each is a conjunction. They may be nested 8 deep.
  std::vector<std::vector<FilterCondition>> filters = {};
};

// The views need to be valid only during the call that takes the query.
struct SearchQuery {
  std::string_view index;
  std::span<const float> vector;
  uint32_t k = 0;
  // Counted from the call, over all attempts.
  std::chrono::microseconds timeout = std::chrono::seconds(1);
  // The embedding model of `vector`. Empty selects the index's default tag.
  std::string_view model_tag;
  // Ids that the answer must not contain; they do not count toward `k`.
  std::span<const uint64_t> exclude_ids;
  // Not 0: answer from this version, which must be serving, on standby or a canary.
  uint64_t version = 0;
  SearchPriority priority = SearchPriority::kFromTimeout;
  // For measuring the network and the machines: the node replies with `k` zeros at once.
  bool skip_search = false;
  // The answer has only rows that meet all of these conditions.
  std::span<const FilterCondition> filter;
  // The answer includes every write up to this revision, such as one of another client.
  uint64_t min_revision = 0;
  // Returns an answer that the node estimates to be below the recall target, instead of an error.
  bool allow_below_target = false;
  // The names of the attributes whose values the answer has.
  std::span<const std::string> return_attributes;
  // `vector` holds this many vectors, up to 32, one after another. A row's distance is its
  // smallest.
  uint32_t vector_count = 1;
  // Not 0: the answer has only rows that are among this many nearest of one of the vectors.
  uint32_t k_per_vector = 0;
  // The answer has at most `max_per_group` rows with one value of this attribute, except null.
  std::string_view group_by;
  uint32_t max_per_group = 0;
  // Instead of `vector`: the vector of this row, which the answer omits. kNotFound if it is absent.
  std::optional<uint64_t> query_id;
};

// A complete answer or an error, never part of an answer.
struct SearchResult {
  ErrorCode code = ErrorCode::kOk;
  std::string error_message;
  // Whether repeating the call unchanged, after a backoff, can succeed.
  bool is_retryable = false;

  // Nearest first.
  std::vector<uint64_t> ids;
  std::vector<float> distances;
  // The published version that the whole answer came from.
  uint64_t version = 0;
  // At least the epoch of every answer for the index that this client returned before the call.
  uint64_t epoch = 0;
  uint64_t denylist_revision = 0;
  // The answer includes exactly the writes up to this revision. It is at least every revision of
  // the index that this client returned before the call.
  uint64_t revision = 0;
  // The index has negative ids: cast each element of `ids` to int64_t.
  bool has_signed_ids = false;
  // Set only for a query with `allow_below_target`.
  bool is_below_target = false;

  // What the answer cost the cluster.
  uint32_t lists_scanned = 0;
  uint32_t drive_reads = 0;
  uint64_t drive_bytes_read = 0;
  uint32_t node_count = 0;
  // Indexed by flashvec.v1.SearchPhase; empty if the node does not report them.
  std::vector<uint32_t> phase_times_us;

  // Requests sent for this query, including retries and hedges. Also set for errors.
  uint32_t attempt_count = 0;

  // A flashvec.v1.SearchResponse with only the attributes.
  std::string serialized_attributes;

  bool ok() const { return code == ErrorCode::kOk; }
  // Returns one array for each of the query's `return_attributes`.
  std::vector<AttributeArray> DecodeAttributes() const;
};

// Members without a comment are those of SearchQuery.
struct GetQuery {
  std::string_view index;
  // At most 10,000. They may repeat.
  std::span<const uint64_t> ids;
  std::chrono::microseconds timeout = std::chrono::seconds(30);
  std::string_view model_tag;
  uint64_t version = 0;
  uint64_t min_epoch = 0;
  uint64_t min_revision = 0;
};

// One row for each id of the query, in their order, or an error. Members without a comment are
// those of SearchResult.
struct GetResult {
  ErrorCode code = ErrorCode::kOk;
  std::string error_message;
  // Whether repeating the call unchanged, after a backoff, can succeed.
  bool is_retryable = false;
  // 0 for an absent, deleted or denied id, whose vector is zero and whose attributes are null.
  std::vector<uint8_t> found;
  uint32_t dimension = 0;
  // [found.size(), dimension]: the original vectors, to at least the precision of float16.
  std::vector<float> vectors;
  uint64_t version = 0;
  uint64_t epoch = 0;
  uint64_t denylist_revision = 0;
  uint64_t revision = 0;
  bool has_signed_ids = false;
  std::string serialized_attributes;

  bool ok() const { return code == ErrorCode::kOk; }
  // Returns one array for each attribute of the index.
  std::vector<AttributeArray> DecodeAttributes() const;
};

enum class WriteOperation {
  // Inserts or replaces whole rows. An omitted attribute is null.
  kUpsert = 0,
  // Sets the given attributes, and ignores absent ids.
  kUpdate = 1,
  // Ignores absent ids.
  kDelete = 2,
};

inline constexpr std::chrono::seconds kDefaultClientWriteTimeout{30};

// The rows of one atomic write. The views need to be valid only during the call that takes it.
struct WriteBatch {
  std::string_view index;
  // At most 10,000, all distinct. A batch without ids returns the current revision.
  std::span<const uint64_t> ids;
  // Only for an upsert: [ids.size(), dimension].
  std::span<const float> vectors;
  // Not for a delete.
  std::span<const AttributeArray> attributes;
  // The elements of `ids` were cast from int64_t.
  bool has_signed_ids = false;
  // The embedding model of `vectors`. Empty selects the index's default tag.
  std::string_view model_tag;
  // A repetition of the call with this id changes nothing more. Empty selects a random one.
  std::string_view request_id;
  // Counted from the call, over all attempts.
  std::chrono::microseconds timeout = kDefaultClientWriteTimeout;
  // Only for the command line; see v1.WriteRequest.
  uint64_t space_fingerprint = 0;
};

struct WriteResult {
  ErrorCode code = ErrorCode::kOk;
  std::string error_message;
  // Whether repeating the call unchanged, after a backoff, can succeed.
  bool is_retryable = false;
  // The write is durable, and every later query of this client includes it.
  uint64_t revision = 0;
  // Requests sent for this call, including retries.
  uint32_t attempt_count = 0;
  // The call has failed, but may take effect. `code` is then kUnavailable, kDeadlineExceeded,
  // kCancelled or kUnknown, and `error_message` names the request id with which to repeat it.
  bool is_outcome_unknown = false;

  bool ok() const { return code == ErrorCode::kOk; }
};

// Sends each query to a node that holds its lists, and repeats it on another when that node
// disconnects, is slow, falls silent or refuses. Thread-safe; share one client in a process.
class Client {
 public:
  // Starts to connect in the background. Throws std::invalid_argument for invalid options; no other
  // method throws.
  explicit Client(const ClientOptions& options);

  // Finishes pending calls with kCancelled. Must not run in a callback, and a callback that
  // receives kCancelled must not start another call.
  ~Client();

  // Waits until every connection is established, and returns false if `timeout` passes first.
  // Optional: it keeps connection set-up out of the first queries' timeouts.
  bool WaitUntilConnected(std::chrono::milliseconds timeout);

  // Whether the first attempt to reach some listed address has neither succeeded nor failed yet.
  bool IsConnecting() const;

  // Waits until the queries of `index`, `model_tag` and `version` are routed, or their table is
  // known to be too large, and returns false if `timeout` passes first. Optional: otherwise the
  // first answer starts the download, and queries go to any node meanwhile.
  bool WaitUntilRoutesLoaded(std::string_view index, std::string_view model_tag,
                             std::chrono::milliseconds timeout, uint64_t version = 0);

  // Blocks until the answer, an error or the timeout. Must not be called in a callback.
  SearchResult Search(const SearchQuery& query);

  // Runs `on_result` exactly once, on a thread of the client, which it must not block. An answer
  // that arrives after the timeout is reported as kDeadlineExceeded.
  void SearchAsync(const SearchQuery& query, std::function<void(SearchResult)> on_result);

  // For bindings to other languages: like SearchAsync, for a serialized flashvec.v1.SearchRequest,
  // which must have a `timeout_us`. If it is malformed, `on_result` runs at once.
  void SearchSerialized(std::string_view request, std::function<void(SearchResult)> on_result);

  // Read rows by id. They are otherwise like the three methods above. The last takes a
  // flashvec.v1.GetRequest.
  GetResult Get(const GetQuery& query);
  void GetAsync(const GetQuery& query, std::function<void(GetResult)> on_result);
  void GetSerialized(std::string_view request, std::function<void(GetResult)> on_result);

  // Each blocks until the write is durable, an error or the timeout, and repeats the request on
  // other nodes meanwhile. An invalid row refuses the whole batch. Must not be called in a
  // callback.
  WriteResult Upsert(const WriteBatch& batch);
  WriteResult Update(const WriteBatch& batch);
  WriteResult Delete(const WriteBatch& batch);

  // Blocks likewise, and returns a revision that includes every acknowledged write.
  WriteResult GetRevision(std::string_view index,
                          std::chrono::microseconds timeout = kDefaultClientWriteTimeout);

  // Runs `on_result` exactly once: at once for a batch of inconsistent sizes or types, and
  // otherwise on a thread of the client, which it must not block. Pending writes take effect in any
  // order.
  void WriteAsync(WriteOperation operation, const WriteBatch& batch,
                  std::function<void(WriteResult)> on_result);

  // For bindings: like WriteAsync, for a serialized flashvec.v1.WriteRequest, which must have a
  // `timeout_us`. `vectors` are appended to those of the request, which saves copies.
  void WriteSerialized(WriteOperation operation, std::string_view request,
                       std::span<const float> vectors, std::function<void(WriteResult)> on_result);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace flashvec
