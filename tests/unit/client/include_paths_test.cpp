// Users' programs name these headers, since the manual of some release does. They must stay where they are.
#include <gtest/gtest.h>

#include "client/block_reader.h"
#include "client/chunk_reader.h"
#include "client/client.h"
#include "client/connection.h"
#include "client/disk_host.h"
#include "client/interventions.h"
#include "client/log_reader.h"
#include "client/session.h"
#include "client/spike_reader.h"
#include "client/stream_reader.h"
#include "client/value_reader.h"

TEST(IncludePaths, TheDocumentedHeadersGiveAWorkingInterface) {
  EXPECT_THROW(myelin::connect("/dev/null/run"), myelin::InputError);
}
