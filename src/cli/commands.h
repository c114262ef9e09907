// The subcommands of `tallyrun`. Each lives in a file of its own, and main.cpp lists them.
#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "absl/status/status.h"

namespace tallyrun::cli {

class Commands {
 public:
  template <typename Options>
  struct Added {
    CLI::App& command;
    Options& options;
  };

  explicit Commands(CLI::App& program) : program_{program} {}

  // The caller binds flags to the returned options; `run` gets them if the user chose this command.
  //   auto [command, options] = commands.add("node", "Runs one member's node", run_node);
  //   command.add_option("--config", options.config, "The configuration file")->required();
  template <typename Options>
  Added<Options> add(const std::string& name, const std::string& summary,
                     absl::Status (*run)(const Options&)) {
    return add(program_, name, summary, run);
  }

  template <typename Options>
  Added<Options> add(CLI::App& parent, const std::string& name, const std::string& summary,
                     absl::Status (*run)(const Options&)) {
    auto options = std::make_shared<Options>();
    CLI::App* command = parent.add_subcommand(name, summary);
    entries_.push_back({command, [run, options] { return run(*options); }});
    return {*command, *options};
  }

  // A parent for commands of two words, such as `roster sign`.
  CLI::App& add_group(const std::string& name, const std::string& summary) {
    return *program_.add_subcommand(name, summary)->require_subcommand(1);
  }

  absl::Status run_chosen() const {
    for (const Entry& entry : entries_) {
      if (entry.command->parsed()) return entry.run();
    }
    return absl::InvalidArgumentError("no command given; try --help");
  }

 private:
  struct Entry {
    CLI::App* command;
    std::function<absl::Status()> run;
  };

  CLI::App& program_;
  std::vector<Entry> entries_;
};

// Running a network.
void add_up(Commands& commands);
void add_hold_port(Commands& commands);
void add_init(Commands& commands);
void add_node(Commands& commands);
void add_doctor(Commands& commands);
void add_keygen(Commands& commands);
void add_member(Commands& commands);
void add_roster(Commands& commands);

// Using one.
void add_submit(Commands& commands);
void add_tail(Commands& commands);
void add_cut(Commands& commands);
void add_status(Commands& commands);
void add_consumer(Commands& commands);
void add_declare_current(Commands& commands);
void add_resubmit(Commands& commands);

// Planning.
void add_plan(Commands& commands);

// Auditing.
void add_archive(Commands& commands);
void add_verify(Commands& commands);

}  // namespace tallyrun::cli
