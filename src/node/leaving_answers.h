#pragma once

#include <algorithm>
#include <deque>

namespace myelin {

// The answers to one node that have yet to leave this one. On a slow link it asks again before they have, and
// a second answer would only put off the next.
template <class Question>
class LeavingAnswers {
 public:
  void add(Question question, std::size_t bytes) {
    answers_.emplace_back(std::move(question), bytes);
    bytes_ += bytes;
  }

  // `backlog` is that of their channel.
  bool has(const Question& question, std::size_t backlog) {
    for (; !answers_.empty() && bytes_ - answers_.front().second >= backlog; answers_.pop_front())
      bytes_ -= answers_.front().second;
    return std::ranges::count(answers_, question, &Answer::first) > 0;
  }

 private:
  using Answer = std::pair<Question, std::size_t>;

  std::deque<Answer> answers_;
  std::size_t bytes_ = 0;
};

}  // namespace myelin
