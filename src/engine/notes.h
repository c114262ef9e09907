// What this node says to each peer with the heartbeats, and when it says so at once.
#pragma once

#include "custody/starting/reminders.h"
#include "engine/service.h"

namespace tallyrun::engine {

class Notes {
 public:
  Notes(Parts& parts, const Service& service, Instant now)
      : parts_{parts}, context_{parts.context}, service_{service}, polled_at_{now}, choose_at_{now} {
    parts.multicast.write_notes_with(std::bind_front(&Notes::write, this));
  }

  // After all other parts have seen it.
  void on_note(MemberId peer, const custody::Note& note, Instant now);
  // More of that stream has been synced.
  void on_offered(MemberId origin);
  // Something has been synced that a peer in a hurry may be waiting for.
  void on_synced();
  void poll(Instant now);
  Instant next_deadline() const {
    return std::min(reminders_.next_deadline(), owes_replies_ ? reply_at_ : kNever);
  }

  // This node is leaving, and has handed over its stream.
  bool says_final() const { return headline_.final; }

 private:
  // What this node says to every peer alike.
  struct Headline {
    std::uint64_t roster_version = 0;
    custody::OwnMemory own;
    std::optional<custody::Claim> claim;
    bool hurry = false, final = false;

    bool operator==(const Headline&) const = default;
  };
  struct Correspondent {
    Bytes sent_at_once;        // the last note that was
    bool is_attested = false;  // it has been sent the present attestation
    bool heard = false;
    Instant live_since = kNever;  // as first seen
  };

  custody::Note note_for(MemberId peer) const;
  void name_last_heard(custody::Claim& claim, ledger::Incarnation promised) const;
  bool lets_speak_first(MemberId peer);
  Bytes write(MemberId peer);
  void send_if_changed(MemberId peer);
  void update_headline(Instant now);
  void remind_silent_peers(Instant now);
  void choose_prompt_peers(Instant now);

  Parts& parts_;
  const custody::Context& context_;
  const Service& service_;
  Headline headline_;
  custody::Attestation attestation_;
  MemberMap<Correspondent> correspondents_;
  std::vector<MemberId> prompt_peers_;
  custody::Reminders reminders_;
  Instant polled_at_, choose_at_, reply_at_ = kLongAgo;
  bool owes_replies_ = false;
};

}  // namespace tallyrun::engine
