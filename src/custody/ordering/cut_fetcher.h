// Gets from peers the cuts that this node cannot work out, since it lacks their blocks.
//
// It goes on from a recent cut, for whose page a weak quorum of the voters gives one digest. If too few have
// kept one, it takes any member's stable page. Each earlier page is proven by the one after it, so any member
// may supply that.
#pragma once

#include "custody/ordering/stable_cut.h"
#include "custody/talking/downloads.h"

namespace tallyrun::custody {

class CutFetcher {
 public:
  // Each page is proven.
  struct Events {
    std::function<void(const order::Page& page)> on_ahead;
    std::function<void(Instant now)> on_filled;
    std::function<void(const order::Page& page)> on_contradicted;  // by one that would fill a gap
  };

  CutFetcher(const Context& context, Outbox& outbox, Random& random, Downloads& downloads, CutLog& log,
             StableCut& stable, Events events)
      : context_{context},
        outbox_{outbox},
        random_{random},
        downloads_{downloads},
        log_{log},
        stable_{stable},
        events_{std::move(events)} {}

  // A newcomer has its first disk, and came when the blocks of the first cut were trimmed.
  void seek_recent_cut(bool is_newcomer, Instant now);
  void seek_stable_cut(Instant now);
  void seek_page(const order::Milestone& end, Instant now);
  // The governors have ended a page there, though it was not full.
  void allow_short_page(std::uint64_t last) { short_ends_.insert(last); }
  void on_reply(MemberId voter, const CutReply& reply, Instant now);
  void on_fetched(ByteView document);

  // The voters in touch that have a later cut or have yet to say, if they are enough to prove one.
  std::vector<MemberId> provers(Instant now) const;

  void on_query(MemberId peer, const CutQuery& query);
  void on_request(MemberId peer, const FragmentRequest& request);

 private:
  std::size_t enough() const;
  std::optional<std::size_t> enough_elders() const;
  bool is_ahead(const order::Page& page) const;
  void fill_gap(const order::Page& page);

  const Context& context_;
  Outbox& outbox_;
  Random& random_;
  Downloads& downloads_;
  CutLog& log_;
  StableCut& stable_;
  const Events events_;
  std::map<MemberId, CutReply> replies_;
  std::map<MemberId, std::uint64_t> lasts_;  // by their latest replies to any query
  CutQuery query_;
  bool is_newcomer_ = false;
  Instant ask_at_ = kLongAgo, choose_at_ = kLongAgo, stable_at_ = kLongAgo;
  std::optional<ledger::Digest> vouched_;
  std::optional<order::Milestone> gap_end_;
  std::set<std::uint64_t> short_ends_;
  std::set<MemberId> serving_;
};

}  // namespace tallyrun::custody
