"""Builds everything, and runs each test class in a JVM of its own, the longest first. No test is repeated."""

import argparse
import fnmatch
import os
import re
import shutil
import signal
import subprocess
import sys
import time
from dataclasses import dataclass
from pathlib import Path
from xml.etree import ElementTree

import lanes

ROOT = Path(__file__).resolve().parent.parent
REPORTS = ROOT / "target" / "tests"
# It only orders the queue, so it need not be current, and leaves out the quick classes.
DURATIONS = ROOT / ".ci" / "durations.tsv"
QUICK_SECONDS = 10
LOG_LINES_SHOWN = 150
HAS_TESTS = re.compile(r"^\s*@(Test|ParameterizedTest|RepeatedTest|TestFactory|CartesianTest)\b", re.MULTILINE)


@dataclass(frozen=True)
class TestClass:
    module: Path
    name: str

    def job(self, java: Path, properties: list[str]) -> lanes.Job:
        flags = [*pom_values(ROOT, "argLine")[0].split(), "-ea", *(f"-D{each}" for each in properties)]
        junit = ["org.junit.platform.console.ConsoleLauncher", "execute", "--select-class", self.name,
                 "--disable-banner", "--disable-ansi-colors", "--reports-dir", str(REPORTS / self.name)]
        command = [str(java), *flags, "-cp", self.class_path(), *junit]
        return lanes.Job(self.name, command, self.module, REPORTS / self.name / "log")

    def class_path(self) -> str:
        target = self.module / "target"
        left_out = {each.split(":")[1] for each in pom_values(self.module, "classpathDependencyExcludes")}
        jars = [jar for jar in (target / "test-class-path").read_text().split(os.pathsep)
                if Path(jar).parent.parent.name not in left_out]
        return os.pathsep.join([str(target / "test-classes"), str(target / "classes"), *jars])


def pom_values(folder: Path, tag: str) -> list[str]:
    return [element.text or "" for element in ElementTree.parse(folder / "pom.xml").iterfind(f".//{{*}}{tag}")]


def test_classes() -> list[TestClass]:
    """They are found in the sources, so a class that the build leaves out fails. Benchmarks are run by hand."""
    found = []
    for module in (ROOT / name for name in pom_values(ROOT, "module")):
        sources = module / "src" / "test" / "java"
        for file in sorted(sources.rglob("*.java")):
            has_tests = file.stem.endswith("Test") or HAS_TESTS.search(file.read_text(encoding="utf-8"))
            if has_tests and not file.stem.endswith("Benchmark"):
                found.append(TestClass(module, ".".join(file.relative_to(sources).with_suffix("").parts)))
    return found


def counts(name: str) -> tuple[int, int]:
    """How many of a class's tests ran, and how many were skipped."""
    suites = [ElementTree.parse(file).getroot() for file in (REPORTS / name).glob("TEST-*.xml")]
    skipped = sum(int(suite.attrib["skipped"]) for suite in suites)
    return sum(int(suite.attrib["tests"]) for suite in suites) - skipped, skipped


def longest_first(jobs: list[lanes.Job]) -> list[lanes.Job]:
    known = {name: int(seconds) for seconds, name in map(str.split, DURATIONS.read_text().splitlines())}
    return sorted(jobs, key=lambda job: -known.get(job.name, 0))


def fault_of(outcome: lanes.Outcome, is_test: bool) -> str | None:
    if outcome.exit_code != 0:
        return f"exited with {outcome.exit_code}"
    return "ran no test" if is_test and sum(counts(outcome.job.name)) == 0 else None


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="run-tests", description=__doc__)
    parser.add_argument("classes", nargs="*", default=["*"], metavar="PATTERN", help="such as '*.log.*'")
    parser.add_argument("-D", dest="properties", action="append", default=[], metavar="NAME=VALUE",
                        help="a property for the tests, such as browser=true")
    parser.add_argument("--also", action="append", default=[], metavar="SCRIPT", help="another job for a lane")
    return parser.parse_args()


def main() -> int:
    options = arguments()
    began = time.monotonic()
    home = subprocess.run([ROOT / "tailwatch", "--java-home"], check=True, stdout=subprocess.PIPE, text=True).stdout
    os.environ["JAVA_HOME"] = home.strip()
    build = ["mvn", "-B", "-ntp", "-q", "-T", "0.5C", "-Planes", "-Dquick", "-DskipTests", "-Dspotless.check.skip"]
    if subprocess.run([*build, "package"], cwd=ROOT).returncode != 0:
        return 1
    shutil.rmtree(REPORTS, ignore_errors=True)

    java = Path(home.strip(), "bin", "java")
    tests = [each.job(java, options.properties) for each in test_classes()
             if any(fnmatch.fnmatchcase(each.name, pattern) for pattern in options.classes)]
    if not tests:
        sys.exit(f"run-tests: no test class matches {' '.join(options.classes)}")
    scripts = [lanes.Job(script, [str(Path(script).resolve())], ROOT, REPORTS / Path(script).name / "log", True)
               for script in options.also]
    jobs = longest_first(scripts + tests)
    machine = lanes.of_this_machine()
    print(f"Built in {time.monotonic() - began:.0f} s. {len(jobs)} jobs on {len(machine)} lanes.", flush=True)

    outcomes = []
    faults = {}
    for outcome in lanes.run(jobs, machine):
        outcomes.append(outcome)
        fault = fault_of(outcome, outcome.job in tests)
        print(f"{'FAILED' if fault else 'passed'} {outcome.seconds:4.0f} s  {outcome.job.name}", flush=True)
        if fault:
            faults[outcome.job] = fault
    slowest = sorted((each for each in outcomes if each.seconds >= QUICK_SECONDS), key=lambda each: -each.seconds)
    (REPORTS / DURATIONS.name).write_text("".join(f"{each.seconds:.0f}\t{each.job.name}\n" for each in slowest))

    for job, fault in faults.items():
        lines = job.log.read_text(errors="replace").splitlines()[-LOG_LINES_SHOWN:]
        print(f"\n{job.name} {fault}. The end of {job.log.relative_to(ROOT)}:", *lines, sep="\n")
    ran, skipped = map(sum, zip(*(counts(job.name) for job in tests)))
    seconds = time.monotonic() - began
    print(f"\n{ran} tests ran and {skipped} were skipped, in {len(tests)} classes and {seconds:.0f} s.")
    print("FAILED: " + " ".join(job.name for job in faults) if faults else "All passed.")
    return 1 if faults else 0


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
    sys.exit(main())
