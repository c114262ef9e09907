#pragma once

#include "base/member_map.h"
#include "store/stream_index.h"

namespace tallyrun::store {

// Some of a log's files and the runs that lie in them, to be worked on without the catalog's lock.
struct Excerpt {
  std::vector<std::shared_ptr<Segment>> segments;
  std::vector<std::shared_ptr<const IndexFile>> indexes;
  MemberMap<StreamIndex> streams;
  std::uint64_t history = 0;  // the catalog's, if it was taken from there

  static Excerpt of(const IndexSummary& summary) {
    Excerpt excerpt;
    excerpt.add(summary);
    return excerpt;
  }

  void add(const IndexSummary& summary) {
    indexes.push_back(summary.index);
    for (const Link& page : summary.pages)
      streams[page.origin()].insert(Run::of(page, nullptr, summary.index));
  }
};

}  // namespace tallyrun::store
