// The names in a run's folder, whose contents docs/operations/clusters.md lists.
#pragma once

#include <array>

namespace myelin::run_file {

inline constexpr const char* kManifest = "run.json";
inline constexpr const char* kSetup = "setup";
inline constexpr const char* kSpareSetup = "setup.spare";  // nothing of the run can be read without one
inline constexpr const char* kCluster = "cluster.toml";
inline constexpr const char* kNodes = "nodes";
inline constexpr const char* kProcessLogs = "logs";
inline constexpr const char* kRoverLock = ".rover-lock";
inline constexpr const char* kResumeLock = ".resume-lock";
// What the run and its processes need, beside the key.
inline constexpr std::array kWorking{kManifest, kSetup,       kSpareSetup, kCluster,
                                     kNodes,    kProcessLogs, kRoverLock,  kResumeLock};

inline constexpr const char* kModel = "model.toml";
inline constexpr const char* kLog = "run.log";
inline constexpr const char* kStartup = "startup.json";
inline constexpr const char* kRoverFigures = "rover.json";
inline constexpr const char* kRoverLateness = "rover_lateness";  // percentiles cannot be added to later
inline constexpr const char* kRoverPath = "rover_path.csv";
// What tells of the run, wherever its record is.
inline constexpr std::array kDescriptive{kModel, kLog, kStartup, kRoverFigures, kRoverLateness, kRoverPath};

}  // namespace myelin::run_file
