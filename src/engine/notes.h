// What this node says to each peer with the heartbeats, and when it says so at once.
#pragma once

#include "custody/starting/reminders.h"
#include "engine/service.h"

namespace tallyrun::engine {

class Notes {
 public:
  Notes(Parts& parts, const Service& service, Instant now)
      : parts_{parts}, context_{parts.context}, service_{service}, polled_at_{now} {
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
    custody::Pulse pulse;
    bool settled = false, hurry = false;
    bool hurries_all = false;  // a lease needs only the voters
    bool final = false;

    bool operator==(const Headline&) const = default;
  };
  struct Correspondent {
    Bytes sent_at_once;  // the last note that was
    bool heard = false, was_settled = false;
  };

  custody::Note note_for(MemberId peer) const;
  bool hurries(MemberId peer) const {
    return headline_.hurry && (headline_.hurries_all || context_.is_voter(peer));
  }
  bool awaits(MemberId peer) const;
  void keep_times(MemberId peer, const custody::Note& note);
  Bytes write(MemberId peer);
  void send_if_changed(MemberId peer);
  void update_headline(Instant now);
  void remind_silent_peers(Instant now);

  Parts& parts_;
  const custody::Context& context_;
  const Service& service_;
  custody::Kept<&custody::Memory::echoes> echoes_{parts_.keeper};
  custody::Kept<&custody::Memory::times> times_{parts_.keeper};
  Headline headline_;
  MemberMap<Correspondent> correspondents_;
  custody::Reminders reminders_;
  Instant polled_at_, reply_at_ = kLongAgo;
  bool owes_replies_ = false;
};

}  // namespace tallyrun::engine
