"""`reclaim` is the way back for ticks that nodes have set aside."""

from models import noisy_ring

OPTIONS = ("--pace", "off", "--threads", 1)


def test_good_chunks_that_were_renamed_come_back(myelin, tmp_path):
    myelin("run", myelin.write(noisy_ring()), "--out", "run", "--ticks", 4500, *OPTIONS)
    digest = myelin.digest("run")
    for chunk in list(tmp_path.glob("run/nodes/*/*/record/*/*/*")):
        chunk.rename(f"{chunk}.given-up-0")
    for log in list(tmp_path.glob("run/nodes/*/*/module-log")):
        log.rename(f"{log}-earlier")
    myelin("digest", "run", status=1)
    myelin("reclaim", "run")
    assert myelin.digest("run") == digest
    myelin("verify", "run", "--rebuild")
