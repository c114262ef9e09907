#pragma once

#include <map>

#include "base/member_map.h"
#include "custody/state/context.h"
#include "custody/talking/outbox.h"
#include "ledger/skimmer.h"

namespace tallyrun::custody {

// Carries rosters, lists, checkpoints and orphans in messages. The one who lacks a document pulls it, a few
// fragments at a time.
//
// A checkpoint can be checked only at its end, and may be huge. So one that is larger than its origin is
// known to have signed is pulled twice: it is first only skimmed, to see that signature.
class Downloads {
 public:
  // Of documents that are not whole yet, besides one of each checkpoint and parcel, and of those one
  // from each holder. Twice the longest chain of rosters.
  static constexpr std::size_t kHeldBytesMax = 8 << 20;

  Downloads(const Context& context, Outbox& outbox, Random& random)
      : context_{context}, outbox_{outbox}, random_{random} {}

  // False while that subject is being fetched. If that takes long, this holder may be asked as well.
  bool fetch(Subject subject, MemberId holder, std::size_t size_max, Instant now, std::uint64_t since = 0);
  void serve(MemberId peer, const FragmentRequest& request, std::uint64_t version, ByteView document);
  // The whole document, with its last fragment.
  std::optional<Bytes> on_fragment(MemberId peer, const Fragment& fragment, Instant now);
  void tick(Instant now);

 private:
  struct Transfer {
    std::size_t size_max = 0;
    std::uint64_t since = 0;  // as in FragmentRequest
    std::uint64_t version = 0;
    std::size_t received = 0;
    Bytes bytes;  // all of those, unless they are skimmed
    std::optional<ledger::Skimmer> skimmer;
    std::size_t asked_until = 0;
    Instant asked_at;
    Instant window_filled_at = kLongAgo;
    int silences = 0;
    bool is_drawn = false;   // by lot, and not for having offered first
    bool is_spared = false;  // when memory is short
    bool follows_skim = false;
  };
  // Those who offered a subject while another was sending it, and what to ask of each.
  struct Bystanders {
    Instant since;
    std::map<MemberId, Transfer> offers;
  };
  using Source = std::pair<Subject, MemberId>;

  void begin(Source source, Transfer fresh, Instant now);
  void ask(Source source, Transfer& transfer, Instant now);
  void on_skimmed(Source source, const Transfer& skimmed, Instant now);
  // The largest that it keeps as it comes.
  std::size_t room_for(Subject subject, const Transfer& transfer) const;
  std::size_t held_bytes_max() const;
  bool may_spare(Subject subject, Instant now);
  void keep_to_memory();
  std::size_t drop_shortest(MemberId holder);  // the bytes that come free
  void call_on_bystanders(Instant now);
  bool would_crowd_out(Subject subject, std::size_t size_max, Instant now) const;

  const Context& context_;
  Outbox& outbox_;
  Random& random_;
  std::map<Source, Transfer> transfers_;
  std::map<Subject, Bystanders> bystanders_;
  MemberMap<std::size_t> signed_bytes_;  // by origin: the most numbers that were skimmed under its seal
  std::map<MemberId, std::size_t> served_bytes_;  // since the last tick
};

}  // namespace tallyrun::custody
