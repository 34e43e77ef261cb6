// What all of a node's threads have in common.
#pragma once

#include <functional>
#include <string>
#include <thread>

namespace myelin::posix {

// Hands a finished job's `done` to the actor's thread.
using Complete = std::function<void(std::function<void()>)>;

// If `body` throws, the process logs the cause and exits with status 1.
std::thread start_thread(std::string name, std::function<void()> body);

// Lowers the calling thread's priority, for the processor and so for the disk.
void give_way();

}  // namespace myelin::posix
