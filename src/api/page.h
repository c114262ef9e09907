// The status page: its files, which are built into the program, and the data that it asks for every second.
#pragma once

#include <span>

#include "api/observer.h"

namespace tallyrun::api {

struct PageFile {
  std::string_view path, type, text;
};

std::span<const PageFile> page_files();

std::string page_data(const v1::NodeStatus& status, const std::deque<Sample>& history);

// With the field names of monitoring.proto, and every field present.
std::string to_json(const v1::NodeStatus& status);

}  // namespace tallyrun::api
