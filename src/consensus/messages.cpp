#include "consensus/messages.h"

#include "base/codec.h"

namespace myelin::consensus {

Bytes encode_message(const Message& message) { return encode(message); }

void check_suffix(const Suffix& suffix, NodeId nodes) {
  MYELIN_WELL_FORMED(is_index(suffix.from));
  if (!suffix.successors.empty()) check_members(suffix.successors, nodes);
}

Message decode_message(ByteView bytes, NodeId nodes) {
  auto message = decode<Message>(bytes);
  const Sender& sender = message.sender;
  check_members(sender.epoch.members, nodes);
  MYELIN_WELL_FORMED(sender.standing <= Standing::kVoter && is_time(sender.sent_at));
  MYELIN_WELL_FORMED(is_index(sender.commit) && is_index(sender.vote.end) && is_index(sender.epoch.start));
  std::visit(
      [&](const auto& body) {
        if constexpr (requires { body.log; }) MYELIN_WELL_FORMED(is_index(body.log.end));
        if constexpr (requires { body.patience; }) MYELIN_WELL_FORMED(is_time(body.patience));
        if constexpr (requires { body.suffix; }) {
          if (body.suffix) check_suffix(*body.suffix, nodes);
        }
        if constexpr (requires { body.piece; }) {
          if (body.piece)
            check_suffix({.from = body.piece->from, .successors = body.piece->successors}, nodes);
          for (const Outline& outline : body.outlines) {
            MYELIN_WELL_FORMED(!body.piece && body.suffix && outline.index >= body.suffix->from &&
                               outline.index < body.suffix->end());
          }
        }
      },
      message.body);
  return message;
}

}  // namespace myelin::consensus
