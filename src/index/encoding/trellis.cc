#include "index/encoding/trellis.h"

#include <hwy/aligned_allocator.h>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "index/encoding/trellis.cc"
#include <hwy/foreach_target.h>
// highway.h must follow foreach_target.h.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace flashvec::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

// Every lane holds one chain. A state is the low bit of the previous code plus twice that of the
// code before it. A subset is the low bit of the table index, plus 2 if the level is mirrored.
using FloatTag = hn::ScalableTag<float>;
using IntTag = hn::RebindToSigned<FloatTag>;
using ByteTag = hn::Rebind<uint8_t, FloatTag>;
using Floats = hn::Vec<FloatTag>;
using Ints = hn::Vec<IntTag>;
constexpr size_t kLanes = hn::MaxLanes(FloatTag());
constexpr int kStateCount = 4;
constexpr int kSubsetCount = 4;

// The subset that a code with `low_bit` selects in `state`.
constexpr int GetSubset(int state, int low_bit) { return (low_bit ^ state / 2) + state % 2 * 2; }

struct StepScratch {
  // For each subset, the cost and the table index of its nearest level.
  Floats costs[kSubsetCount];
  Ints indices[kSubsetCount];
  // Bit s is the high bit of the state from which the best path enters state s.
  Ints decisions;
};

Ints SetInts(int value) { return hn::Set(IntTag(), value); }

Ints LoadCodes(const uint8_t* codes) {
  return hn::PromoteTo(IntTag(), hn::LoadU(ByteTag(), codes));
}

void FindNearestLevels(const TrellisStep& step, size_t first_chain, StepScratch& scratch) {
  const FloatTag tag;
  const Floats target = hn::Mul(hn::LoadU(tag, step.values + first_chain),  //
                                hn::Set(tag, 1 / step.scale));
  const Floats weight = hn::Set(tag, step.importance * step.scale * step.scale);
  // Non-negative floats order like integers. With the table index in place of an error's lowest
  // mantissa bits, one integer minimum tracks both.
  const Ints error_mask = SetInts(0x7ffffff0);
  HWY_UNROLL(2)
  for (int parity = 0; parity < 2; ++parity) {
    Ints best[2] = {error_mask, error_mask};
    for (int index = parity; index < 1 << step.width; index += 2) {
      const Floats level = hn::Set(tag, kLevelTables[step.width - 1][index] - kZeroLevel);
      const auto encode_error = [&](Floats error) HWY_ATTR {
        return hn::OrAnd(SetInts(index), hn::BitCast(IntTag(), error), error_mask);
      };
      best[0] = hn::Min(best[0], encode_error(hn::Sub(target, level)));
      best[1] = hn::Min(best[1], encode_error(hn::Add(target, level)));
    }
    HWY_UNROLL(2)
    for (int mirror = 0; mirror < 2; ++mirror) {
      const Floats error = hn::BitCast(tag, best[mirror]);
      scratch.costs[parity + 2 * mirror] = hn::Mul(hn::Mul(error, error), weight);
      scratch.indices[parity + 2 * mirror] = hn::AndNot(error_mask, best[mirror]);
    }
  }
}

// The forward pass of the Viterbi algorithm. Sets the cost of the best path to each final state.
template <bool kRecordDecisions>
HWY_INLINE void FindPathCosts(std::span<StepScratch> steps, Ints initial_state,
                              Floats (&costs)[kStateCount]) {
  const FloatTag tag;
  HWY_UNROLL(4)
  for (int state = 0; state < kStateCount; ++state) {
    const auto is_initial = hn::RebindMask(tag, hn::Eq(initial_state, SetInts(state)));
    costs[state] = hn::IfThenZeroElse(is_initial, hn::Inf(tag));
  }
  for (StepScratch& step : steps) {
    Floats next_costs[kStateCount];
    Ints decisions = SetInts(0);
    HWY_UNROLL(4)
    for (int state = 0; state < kStateCount; ++state) {
      const int low = state / 2;
      const int high = low + 2;
      const Floats from_low = hn::Add(costs[low], step.costs[GetSubset(low, state % 2)]);
      const Floats from_high = hn::Add(costs[high], step.costs[GetSubset(high, state % 2)]);
      next_costs[state] = hn::Min(from_low, from_high);
      const auto is_high = hn::RebindMask(IntTag(), hn::Lt(from_high, from_low));
      decisions = hn::Or(decisions, hn::IfThenElseZero(is_high, SetInts(1 << state)));
    }
    HWY_UNROLL(4)
    for (int state = 0; state < kStateCount; ++state) costs[state] = next_costs[state];
    if constexpr (kRecordDecisions) step.decisions = decisions;
  }
}

Ints FindCheapestState(const Floats (&costs)[kStateCount]) {
  Floats best_cost = costs[0];
  Ints best_state = SetInts(0);
  for (int state = 1; state < kStateCount; ++state) {
    const auto is_better = hn::RebindMask(IntTag(), hn::Lt(costs[state], best_cost));
    best_state = hn::IfThenElse(is_better, SetInts(state), best_state);
    best_cost = hn::Min(best_cost, costs[state]);
  }
  return best_state;
}

// Returns the state in which the cheapest cyclic path starts and ends.
Ints FindBestCycle(std::span<StepScratch> steps) {
  Floats cycle_costs[kStateCount];
  HWY_UNROLL(4)
  for (int state = 0; state < kStateCount; ++state) {
    Floats costs[kStateCount];
    FindPathCosts<false>(steps, SetInts(state), costs);
    cycle_costs[state] = costs[state];
  }
  return FindCheapestState(cycle_costs);
}

// Writes the code and the error of the transition into `state`, and returns the previous state.
Ints TraceStep(const TrellisStep& step, const StepScratch& scratch, size_t first_chain,
               Ints state) {
  const FloatTag tag;
  const Ints one = SetInts(1);
  const Ints previous_bit = hn::ShiftRight<1>(state);
  const Ints second_previous_bit = hn::And(hn::Shr(scratch.decisions, state), one);
  const auto is_odd = hn::TestBit(hn::Xor(state, second_previous_bit), one);
  const auto is_mirrored = hn::TestBit(previous_bit, one);
  const Ints index =
      hn::IfThenElse(is_mirrored, hn::IfThenElse(is_odd, scratch.indices[3], scratch.indices[2]),
                     hn::IfThenElse(is_odd, scratch.indices[1], scratch.indices[0]));
  const Ints code =
      hn::And(hn::Xor(index, hn::Neg(second_previous_bit)), SetInts((1 << step.width) - 1));
  hn::StoreU(hn::DemoteTo(ByteTag(), code), ByteTag(), step.codes + first_chain);

  const hn::Repartition<uint8_t, IntTag> table_tag;
  const auto table = hn::LoadDup128(table_tag, kLevelTables[step.width - 1].data());
  const Ints looked_up = hn::TableLookupBytes(hn::BitCast(IntTag(), table), index);
  const Ints level = hn::And(hn::Xor(looked_up, hn::Neg(previous_bit)), SetInts(kMaxLevel));
  const Floats value = hn::Mul(hn::Sub(hn::ConvertTo(tag, level), hn::Set(tag, kZeroLevel)),
                               hn::Set(tag, step.scale));
  float* values = step.values + first_chain;
  hn::StoreU(hn::Sub(hn::LoadU(tag, values), value), tag, values);
  return hn::Or(previous_bit, hn::ShiftLeft<1>(second_previous_bit));
}

// The chains are cyclic if `previous_codes` is null.
void QuantizeChains(std::span<const TrellisStep> steps, size_t chain_count,
                    const uint8_t* previous_codes, const uint8_t* second_previous_codes) {
  const auto storage = hwy::AllocateAligned<StepScratch>(steps.size());
  const std::span<StepScratch> scratch(storage.get(), steps.size());
  for (size_t first = 0; first < chain_count; first += kLanes) {
    for (size_t i = 0; i < steps.size(); ++i) FindNearestLevels(steps[i], first, scratch[i]);
    Floats costs[kStateCount];
    Ints state;
    if (previous_codes == nullptr) {
      state = FindBestCycle(scratch);
      FindPathCosts<true>(scratch, state, costs);
    } else {
      const Ints low = hn::And(LoadCodes(previous_codes + first), SetInts(1));
      const Ints high = hn::And(LoadCodes(second_previous_codes + first), SetInts(1));
      FindPathCosts<true>(scratch, hn::Or(low, hn::ShiftLeft<1>(high)), costs);
      state = FindCheapestState(costs);
    }
    for (size_t i = steps.size(); i-- > 0;) state = TraceStep(steps[i], scratch[i], first, state);
  }
}

}  // namespace
}  // namespace flashvec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace flashvec {

HWY_EXPORT(QuantizeChains);

void QuantizeCyclicChains(std::span<const TrellisStep> steps, size_t chain_count) {
  HWY_DYNAMIC_DISPATCH(QuantizeChains)(steps, chain_count, nullptr, nullptr);
}

void ExtendChains(std::span<const TrellisStep> steps, size_t chain_count,
                  const uint8_t* previous_codes, const uint8_t* second_previous_codes) {
  HWY_DYNAMIC_DISPATCH(QuantizeChains)(steps, chain_count, previous_codes, second_previous_codes);
}

}  // namespace flashvec
#endif  // HWY_ONCE
