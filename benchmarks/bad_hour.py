"""For pinned.py: a shared cloud's troubles, packed into a few minutes. The same seed gives the same faults."""
import math
import random
from collections.abc import Collection
from dataclasses import dataclass, replace

TROUBLES = ("pauses", "long-pause", "steal", "crash", "restarts")
# A tick is due 2.5 s after its start, so with this much quiet each lost tick has one fault to blame.
QUIET_SECONDS = 3
RECOVERY_SECONDS = 12
START_SECONDS = 25
RESTARTS = 3


@dataclass(frozen=True)
class Fault:
    kind: str
    server: int
    seconds: float
    slot: int
    """Whole seconds that it has to itself, since one server is in trouble at a time."""
    stolen: float = 0
    at: float = 0

    def is_large(self) -> bool:
        return self.kind != "pause" or self.seconds > 2

    def family(self) -> str:
        if self.kind != "pause":
            return {"stop": "restart"}.get(self.kind, self.kind)
        return next(f"pause under {most} s" for most in (0.1, 0.3, 0.6, 1.2, 2.1, 31) if self.seconds < most)


def draw(seed: int, servers: int, seconds: int, troubles: Collection[str]) -> list[Fault]:
    """Each of the large troubles comes once, and short pauses fill the rest of the time."""
    dice = random.Random(seed)

    def fault(kind: str, length: float, after: int, stolen: float = 0) -> Fault:
        return Fault(kind, dice.randrange(servers), length, math.ceil(length) + after, stolen)

    large = {
        "long-pause": [fault("pause", dice.uniform(5, 30), RECOVERY_SECONDS)],
        "steal": [fault("steal", dice.uniform(10, 20), RECOVERY_SECONDS, dice.uniform(0.3, 0.75))],
        "crash": [fault("crash", dice.uniform(2, 10), START_SECONDS)],
        "restarts": [
            Fault("stop", server, 0, START_SECONDS) for server in dice.sample(range(servers), min(RESTARTS, servers))
        ],
    }
    episodes = [faults for trouble, faults in large.items() if trouble in troubles]
    left = seconds - sum(each.slot for faults in episodes for each in faults)
    if left < 0:
        raise SystemExit(f"these troubles need {seconds - left} ticks: raise --ticks, or name fewer with --troubles")
    while "pauses" in troubles:
        pause = fault("pause", math.exp(dice.uniform(math.log(0.03), math.log(2))), QUIET_SECONDS)
        if pause.slot > left:
            break
        episodes.append([pause])
        left -= pause.slot
    dice.shuffle(episodes)
    plan, second = [], 0
    for each in (each for faults in episodes for each in faults):
        plan.append(replace(each, at=second + dice.random()))
        second += each.slot
    return plan
