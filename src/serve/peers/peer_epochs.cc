#include "serve/peers/peer_epochs.h"

#include <chrono>

namespace flashvec {
namespace {

constexpr Duration kMaxCatalogLag = std::chrono::seconds(1);

}  // namespace

void PeerEpochs::RecordPeerEpoch(const IndexView& index, uint64_t peer_epoch) {
  if (peer_epoch <= index.epoch) return;
  Sighting& sighting = sightings_[index.name];
  if (sighting.epoch <= index.epoch) sighting = {peer_epoch, Clock::now()};
}

bool PeerEpochs::IsStale(const IndexView& index, TimePoint now) const {
  const auto entry = sightings_.find(index.name);
  return entry != sightings_.end() && entry->second.epoch > index.epoch &&
         now - entry->second.time > kMaxCatalogLag;
}

}  // namespace flashvec
