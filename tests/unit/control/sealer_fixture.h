#pragma once

#include "control/input_log/sample_sealer.h"
#include "unit/control/held_log.h"
#include "unit/protocol/lone_node.h"

namespace myelin {

// Tick k begins at k ms, and its sample is due 5 ms later.
class SampleSealerTest : public ::testing::Test, protected testing::LoneNode {
 protected:
  using Kind = msg::Offer::Kind;
  static constexpr Tick kGrace = 3;

  explicit SampleSealerTest(myelin::Setup setup = with_mode(SensorMode::kLive)) : LoneNode(std::move(setup)) {
    context.clock.observe({1, 0}, 0, 0);
    log.proposals = {entry::Prepare{1, 500'000}, entry::Start{}};
    commit();
  }
  static myelin::Setup with_mode(SensorMode mode) {
    myelin::Setup setup = testing::example_setup();
    setup.options.paced = mode == SensorMode::kLive;
    setup.options.lockstep = mode == SensorMode::kLockstep;
    setup.options.sensor_modes = {mode};
    return setup;
  }

  void offer(Tick tick, std::vector<float> values = {1, 2},
             msg::Offer::Kind kind = msg::Offer::Kind::kSample) {
    msg::Offers offers{0, {{{tick, std::move(values)}, kind}}, replayed, senders_clock};
    sealer.receive(kFirstClient, offers);
    sealer.poll(true);
  }
  void wait(Tick ticks) {
    run_for(ticks * kTickLength, [&] { sealer.poll(true); });
  }
  void hear_witness(Peer from, Tick tick) {
    msg::Offers offers{.offers = {{{tick, {1, 2}}}}, .clock = 1, .witnessed = true};
    sealer.receive(from, offers);
    sealer.poll(true);
  }
  void ask(Peer from, Nanos time) {
    msg::Offers offers{.clock = 1, .asked = time};
    sealer.receive(from, offers);
    sealer.poll(true);
  }
  // Takes over, and returns the number of its hearing.
  Nanos lead_after_outage() {
    sent.clear();
    log.reign = 2;
    wait(1);
    return std::get<msg::Offers>(sent.at(0).second).asked;
  }
  void testify(NodeId from, Nanos hearing, std::vector<msg::Offer> told) {
    msg::Offers offers{.offers = std::move(told), .clock = 1, .witnessed = true, .asked = hearing};
    sealer.receive(from, offers);
    sealer.poll(true);
  }
  // The members that were summoned have nothing to tell.
  void end_hearing() {
    for (const auto& [member, message] : std::vector(sent)) {
      if (const auto* call = std::get_if<msg::Offers>(&message)) testify(member, call->asked, {});
    }
  }
  void commit() {
    for (const Entry& entry : std::exchange(log.proposals, {})) ledger.apply(entry);
    context.adopt(ledger.progress(), nullptr);
    sealer.poll(true);
  }
  void skip_to(Tick tick) {
    while (sealed() < tick) {
      ledger.apply(entry::Seal{0, sealed(), sealed() + 1000});
      ledger.apply(entry::Save{.from = ledger.progress().saved, .to = sealed(), .digests = {1, 2}});
    }
    context.adopt(ledger.progress(), nullptr);
    ++log.reign;
  }
  std::vector<msg::Offer> witnessed() {
    std::vector<msg::Offer> all;
    for (const auto& [peer, message] : std::exchange(sent, {})) {
      const auto* offers = std::get_if<msg::Offers>(&message);
      if (offers != nullptr && offers->witnessed)
        all.insert(all.end(), offers->offers.begin(), offers->offers.end());
    }
    return all;
  }
  Tick sealed() const { return ledger.progress().sealed[0]; }
  // What the client was told since the last call.
  std::vector<std::string> answers() {
    std::vector<std::string> told;
    for (const auto& [peer, message] : std::exchange(sent, {})) {
      if (!is_client(peer)) continue;
      for (const msg::Answer& answer : std::get<msg::Answers>(message).answers) {
        const std::array<std::string, 4> words{"accepted", "late", answer.error, "unknown"};
        told.push_back(std::to_string(answer.tick) + " " +
                       words.at(static_cast<std::size_t>(answer.outcome)));
      }
    }
    return told;
  }

  HeldLog log;
  Ledger ledger{*context.run};
  InputSearch search{context.run->model.sensors};
  SampleBudget budget{context};
  SampleSealer sealer{context, ledger, search, log, budget, 0};
  bool replayed = false;
  std::uint64_t senders_clock = 1;
};

}  // namespace myelin
