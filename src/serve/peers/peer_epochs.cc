#include "serve/peers/peer_epochs.h"

#include <chrono>

namespace flashvec {
namespace {

constexpr Duration kMaxCatalogLag = std::chrono::seconds(1);

}  // namespace

void PeerEpochs::RecordPeerEpoch(const IndexView& index, uint64_t peer_epoch) {
  if (peer_epoch <= index.epoch) return;
  Observation& observation = observations_[index.name];
  if (observation.epoch <= index.epoch) observation = {peer_epoch, Clock::now()};
}

bool PeerEpochs::IsStale(const IndexView& index, TimePoint now) const {
  const auto entry = observations_.find(index.name);
  return entry != observations_.end() && entry->second.epoch > index.epoch &&
         now - entry->second.time > kMaxCatalogLag;
}

}  // namespace flashvec
