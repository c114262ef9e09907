#include "api/serving/router.h"

#include <google/protobuf/descriptor.h>
#include <google/protobuf/message.h>

#include "base/try.h"

namespace tallyrun::api {
namespace {

// Protobuf would do this in the first call, on whichever thread, under locks that ThreadSanitizer cannot see.
void build_descriptions(const google::protobuf::FileDescriptor& file) {
  for (int index = 0; index < file.message_type_count(); ++index)
    google::protobuf::MessageFactory::generated_factory()->GetPrototype(file.message_type(index));
  for (int index = 0; index < file.dependency_count(); ++index) build_descriptions(*file.dependency(index));
}

}  // namespace

void Router::add(const Route& route, Handler handler) {
  const auto* service = google::protobuf::DescriptorPool::generated_pool()->FindServiceByName(route.service);
  if (services_.insert(route.service).second && service != nullptr) build_descriptions(*service->file());
  Handler both = [this, handler = std::move(handler)](Call& call) {
    before_each_(call);
    handler(call);
  };
  entries_.emplace("/" + route.service + "/" + route.method, Entry{route, std::move(both)});
}

Roles Router::enforce(Roles roles) {
  const std::lock_guard lock{roles_mutex_};
  return std::exchange(roles_, std::move(roles));
}

absl::StatusOr<Router::Admission> Router::admit(std::string_view path, const Client& client) {
  const auto found = entries_.find(path);
  if (found == entries_.end()) return absl::UnimplementedError("no such method");
  const Entry& entry = found->second;
  const std::lock_guard lock{roles_mutex_};
  TALLYRUN_TRY(roles_.check(client, entry.route.role));
  Budget::Charge slot = take_slot(entry, client.name, roles_.gives_any(client));
  if (!slot) return absl::UnavailableError("too many calls of " + found->first);
  return Admission{
      entry.route, entry.handler, std::move(slot), {client.name, roles_.check(client, Role::kOperator).ok()}};
}

Budget::Charge Router::take_slot(const Entry& entry, const std::string& client, bool has_role) {
  const std::lock_guard lock{slots_->mutex};
  const std::size_t calls_max = entry.route.calls_max;
  std::size_t& of_all = slots_->of_all[&entry];
  // Those who submit or read ask for the status first, so the last slots are theirs.
  if (of_all >= calls_max + calls_max / (has_role ? 4 : 8)) return nullptr;
  const auto own = slots_->of_each.try_emplace({&entry, client}).first;
  if (own->second >= calls_max) return nullptr;
  ++of_all;
  ++own->second;
  return {&entry, [slots = slots_, &of_all, own](const void*) {
            const std::lock_guard lock{slots->mutex};
            --of_all;
            if (--own->second == 0) slots->of_each.erase(own);
          }};
}

bool Router::has_calls() {
  const std::lock_guard lock{slots_->mutex};
  return !slots_->of_each.empty();
}

}  // namespace tallyrun::api
