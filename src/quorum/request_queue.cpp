#include "quorum/request_queue.h"

namespace tallyrun::quorum {

void RequestQueue::add(MemberId asker, const SignatureRequest& part, std::size_t id_limit, Instant now) {
  if (index_of(part.first) + part.streams > id_limit || part.skipped + part.heights.size() > part.streams)
    return;
  std::vector<Request>& requests = requests_[asker];
  auto request = std::ranges::find(requests, part.round, &Request::round);
  if (request == requests.end())
    request = requests.insert(request,
                              {part.round, part.first, now, std::vector<Height>(part.streams, UINT64_MAX)});
  if (request->first != part.first || request->heights.size() != part.streams) return;
  std::ranges::copy(part.heights, request->heights.begin() + part.skipped);
  request->committed = std::min<std::size_t>(request->committed, part.skipped);
  request->asked_at = now;
  request->awaited = 0;
  // Large blocks take longer to read than a round lasts.
  for (const Request& earlier : std::span{requests.begin(), request}) {
    for (const auto& [origin, tip] : earlier.found) request->note(origin, tip);
  }

  std::size_t heights = 0;
  for (const Request& it : requests) heights += it.heights.size();
  for (; requests.size() > kRequestsMax || heights > 3 * id_limit + kRequestsMax;
       requests.erase(requests.begin()))
    heights -= requests.front().heights.size();
}

void RequestQueue::on_found(const Lookup& lookup, const Link& link) {
  const auto requests = requests_.find(lookup.client);
  if (requests == requests_.end()) return;
  for (Request& request : requests->second) request.note(lookup.origin, link.tip);
}

void RequestQueue::Request::note(MemberId origin, const ledger::Tip& tip) {
  const std::size_t index = index_of(origin) - index_of(first);
  if (index < heights.size() && heights[index] == tip.height) found[origin] = tip;
}

void RequestQueue::drop_older_than(Instant then) {
  for (auto& [asker, requests] : requests_)
    std::erase_if(requests, [&](const Request& it) { return it.asked_at < then; });
}

RequestQueue::Ready RequestQueue::poll(const Voting& voting) {
  Ready ready;
  for (auto& [asker, requests] : requests_) {
    for (auto request = requests.begin(); request != requests.end();)
      request = grant(asker, *request, voting, ready) ? requests.erase(request) : std::next(request);
  }
  std::erase_if(requests_, [](const auto& entry) { return entry.second.empty(); });
  return ready;
}

bool RequestQueue::grant(MemberId asker, Request& request, const Voting& voting, Ready& ready) {
  const std::vector<Height>& heights = request.heights;
  const auto is_committed = [&](std::size_t index) {
    return heights[index] <= voting.committed(request.origin(index)).height;
  };
  while (request.committed < heights.size() && is_committed(request.committed)) ++request.committed;
  if (request.committed < heights.size() || request.found.size() < request.awaited) return false;

  Tips tips;
  std::vector<Lookup> missing;
  for (std::size_t index = 0; index < heights.size(); ++index) {
    const MemberId origin = request.origin(index);
    if (heights[index] == 0) continue;
    if (!is_committed(index)) return true;  // the copy has been cut since
    if (const ledger::Tip* tip = voting.find(origin, heights[index])) {
      tips[origin] = *tip;
    } else if (request.found.contains(origin) && request.found[origin].height == heights[index]) {
      tips[origin] = request.found[origin];
    } else {
      missing.push_back({asker, origin, heights[index]});
    }
  }
  request.awaited = request.found.size() + missing.size();
  ready.lookups.insert(ready.lookups.end(), missing.begin(), missing.end());
  if (missing.empty()) ready.granted.push_back({asker, request.round, std::move(tips)});
  return missing.empty();
}

}  // namespace tallyrun::quorum
