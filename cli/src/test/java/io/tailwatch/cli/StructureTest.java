package io.tailwatch.cli;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.assignableTo;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.AccessTarget.CodeUnitAccessTarget;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.util.List;
import java.util.Timer;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class StructureTest {
    private static final JavaClasses PRODUCT = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("io.tailwatch");

    /** What the simulation runs. It must know the world only by its {@code Platform}, {@code Peers} and groups. */
    private static final DescribedPredicate<JavaClass> COORDINATION = resideInAnyPackage(
                    "io.tailwatch.consensus.proof..",
                    "io.tailwatch.consensus.repair..",
                    "io.tailwatch.log..",
                    "io.tailwatch.control..",
                    "io.tailwatch.region.tick..",
                    "io.tailwatch.control.steering..",
                    "io.tailwatch.region.results..",
                    "io.tailwatch.gateway.streams..")
            .or(nameMatching("io\\.tailwatch\\.(server\\.Core|transport\\.detector\\.(FailureDetector|Verdicts"
                    + "|PeerWatch|PeerClock|MajorityClock|Announcements))(\\$.*)?"));

    private static final DescribedPredicate<JavaAccess<?>> UNSIMULATED =
            DescribedPredicate.describe("the simulation cannot replace it", StructureTest::isUnsimulated);

    @Test
    void packagesHaveNoCycles() {
        slices().matching("io.tailwatch.(**)").should().beFreeOfCycles().check(PRODUCT);
    }

    @Test
    void coordinationHasNoThreadsOfItsOwnAndNoVertx() {
        noClasses()
                .that(COORDINATION)
                .should()
                .dependOnClassesThat(resideInAnyPackage("io.vertx..", "io.netty..")
                        .or(belongToAnyOf(
                                Thread.class,
                                Timer.class,
                                Executors.class,
                                ForkJoinPool.class,
                                LockSupport.class,
                                ThreadLocalRandom.class,
                                Clock.class))
                        .or(assignableTo(ExecutorService.class))
                        .or(assignableTo(BlockingQueue.class)))
                .check(PRODUCT);
    }

    @Test
    void coordinationReadsNoClockAndNeverWaits() {
        noClasses().that(COORDINATION).should().accessTargetWhere(UNSIMULATED).check(PRODUCT);
    }

    @Test
    void onlyTheAdapterAndItsFilesKnowRatis() {
        noClasses()
                .that()
                .resideOutsideOfPackages("io.tailwatch.consensus.ratis..", "io.tailwatch.consensus.disk..")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("org.apache.ratis..")
                .check(PRODUCT);
    }

    /** A request's own steps, in the gateway's HTTP package, change no state, and a bug in one is a 500. */
    @Test
    void noFutureKeepsABugInWhatFollowsIt() {
        noClasses()
                .that(COORDINATION.or(resideInAnyPackage("io.tailwatch.consensus..")))
                .should()
                .accessTargetWhere(DescribedPredicate.describe(
                        "runtime.Futures and Loop.call have the safe forms",
                        access -> access.getTargetOwner().isAssignableTo(CompletionStage.class)
                                && access.getName()
                                        .matches("(whenComplete|thenAccept|thenRun).*|(thenCompose|handle)Async")))
                .check(PRODUCT);
    }

    @Test
    void serversCompileEveryClassWithVectorCodeEarly() throws IOException {
        Pattern flag = Pattern.compile("CompileThresholdScaling,(.*)::");
        String patterns = flag.matcher(Files.readString(Path.of("../server/src/main/resources/server-jvm.options")))
                .results()
                .map(match -> match.group(1).replace("*", ".*"))
                .collect(Collectors.joining("|"));
        noClasses()
                .that()
                .haveNameNotMatching(patterns)
                .should()
                .dependOnClassesThat()
                .resideInAPackage("jdk.incubator.vector")
                .check(PRODUCT);
    }

    /** An {@code Async} method without an executor uses the common pool, and a generator without a seed the clock. */
    private static boolean isUnsimulated(JavaAccess<?> access) {
        String name = access.getTargetOwner().getSimpleName() + "." + access.getName();
        List<JavaClass> parameters =
                access.getTarget() instanceof CodeUnitAccessTarget code ? code.getRawParameterTypes() : List.of();
        return access.getTargetOwner().getPackageName().startsWith("java.")
                && (name.matches("System\\.(nanoTime|currentTimeMillis)|InstantSource\\.system|Math\\.random"
                                + "|.*\\.(now|sleep|wait|await|randomUUID|parallel|parallelStream)"
                                + "|CompletableFuture\\.(get|orTimeout|completeOnTimeout|delayedExecutor)")
                        || (name.endsWith("Random.<init>") && parameters.isEmpty())
                        || (name.endsWith("Async")
                                && parameters.stream().noneMatch(type -> type.isEquivalentTo(Executor.class))));
    }

    @Test
    void theOracleSharesNoLogicWithTheEngine() {
        noClasses()
                .that()
                .resideInAPackage("io.tailwatch.simulator.oracle..")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("io.tailwatch.roads.distance..", "io.tailwatch.paths..", "io.tailwatch.engine..")
                .check(PRODUCT);
    }
}
