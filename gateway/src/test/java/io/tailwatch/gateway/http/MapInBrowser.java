package io.tailwatch.gateway.http;

import static io.tailwatch.gateway.http.TestGateway.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.Query;
import io.tailwatch.model.Result;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.Status;
import io.tailwatch.roads.Point;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** What the tests of the live map share. They run with {@code -Dbrowser}, and need chromium and chromedriver on the PATH. */
abstract class MapInBrowser {
    /** Above 2^53, where JavaScript's numbers lose digits. */
    static final long FOLLOWER = Long.MAX_VALUE - 2;

    static ChromeDriver browser;

    TestGateway api;

    /** An hour behind the browser's clock, by which every result would be late. */
    long tick = Schedule.WALL.tickAt(System.currentTimeMillis()) - 3600;

    @BeforeAll
    static void openBrowser() {
        ChromeOptions options = new ChromeOptions()
                .setBinary(onPath("chromium"))
                .addArguments("--headless", "--disable-gpu", "--disable-quic", "--window-size=1280,800")
                .addArguments("--disable-background-networking", "--disable-component-update", "--disable-sync");
        options.setAcceptInsecureCerts(true);
        options.setPageLoadTimeout(Duration.ofSeconds(30));
        if (System.getProperty("user.name").equals("root")) {
            options.addArguments("--no-sandbox");
        }
        browser = new ChromeDriver(
                new ChromeDriverService.Builder()
                        .usingDriverExecutable(onPath("chromedriver"))
                        .build(),
                options);
    }

    @AfterAll
    static void closeBrowser() {
        browser.quit();
    }

    @AfterEach
    void stopGateway() {
        while (browser.getWindowHandles().size() > 1) {
            browser.close();
            browser.switchTo().window(browser.getWindowHandles().iterator().next());
        }
        browser.executeScript("addEventListener('pagehide', () => sessionStorage.clear())");
        browser.get("about:blank");
        api.close();
    }

    /** Leaves a server on another port, for the test's end to close. */
    void killTheServer() {
        TestGateway dying = api;
        api = new TestGateway(Schedule.MANUAL);
        dying.close();
    }

    void watchOnTheManualClock() {
        api = new TestGateway(Schedule.MANUAL);
        watch("/?rider=5");
    }

    void watchOnTheWallClock() {
        api = new TestGateway(Schedule.WALL);
        prepare(api);
        watch("/?query=7");
    }

    void watch(String target) {
        open(target);
        awaitSubscribed(api);
    }

    static void awaitSubscribed(TestGateway server) {
        await("the page has subscribed", () -> server.gauge("tailwatch.streams") == 1);
    }

    /** Query 7 follows rider 5 from the next tick on. Four vehicles have paths. */
    void prepare(TestGateway api) {
        api.cluster.publish(tick - 1);
        api.cluster.book.addNow(List.of(Query.of(7, 5, 10)));
        api.cluster.publish(tick);
        long[] vehicles = {5, 8, 9, FOLLOWER};
        api.cluster
                .save(
                        tick - 1,
                        vehicles,
                        LongStream.range(0, 4)
                                .map(i -> Point.of(0, 100 * (int) i))
                                .toArray())
                .join();
        api.cluster
                .save(
                        tick,
                        vehicles,
                        LongStream.range(0, 4)
                                .map(i -> Point.of(1, 100 * (int) i))
                                .toArray())
                .join();
    }

    void publish(Status status, int silentTicks, long... vehicles) {
        long[] scores = LongStream.rangeClosed(1, vehicles.length)
                .map(rank -> rank * 6000)
                .toArray();
        api.cluster.answers = (query, at) ->
                new Result(query.id(), at, status, silentTicks, vehicles, scores, new int[vehicles.length]);
        api.cluster.publish(++tick);
    }

    void awaitPaths(int count) {
        await(
                count + " paths are drawn",
                () -> browser.findElements(By.cssSelector("#map svg path")).size() == count);
    }

    static void awaitRoads() {
        await(
                "roads are drawn",
                () -> (Boolean) browser.executeScript("return [...document.querySelectorAll('#map canvas')].some("
                        + "c => c.getContext('2d').getImageData(0, 0, c.width, c.height).data.some(v => v > 0))"));
    }

    /** Leaves a picture in the build's folder, for a person to look at. */
    static void screenshot(String name) {
        try {
            Files.write(Path.of("target", "map-" + name + ".png"), browser.getScreenshotAs(OutputType.BYTES));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Requests for these addresses fail, and no others. */
    static void block(String... urls) {
        browser.executeCdpCommand("Network.enable", Map.of());
        browser.executeCdpCommand("Network.setBlockedURLs", Map.of("urls", List.of(urls)));
    }

    /** From now on the script changes each {@code status} that the page is given. */
    static void editStatus(String script) {
        browser.executeScript("""
                window.realFetch ??= fetch;
                window.edited = 0;
                window.fetch = async (url, options) => {
                  if (!url.endsWith('status')) return realFetch(url, options);
                  const status = await (await realFetch(url, options)).json();
                  %s;
                  window.edited++;
                  return Response.json(status);
                }""".formatted(script));
        await("the page has taken one in", () -> (Long) browser.executeScript("return window.edited") > 1);
    }

    static void type(String id, String text) {
        browser.findElement(By.id(id)).clear();
        browser.findElement(By.id(id)).sendKeys(text, Keys.ENTER);
    }

    void open(String target) {
        browser.get(api.uri(target).toString());
    }

    static void awaitText(String selector, String text) {
        await(selector + " says " + text, () -> {
            Object shown = browser.executeScript("return document.querySelector(arguments[0])?.innerText", selector);
            return String.valueOf(shown).replaceAll("\\s+", " ").contains(text);
        });
    }

    /** Having no token yet is no error. */
    static void awaitSignIn() {
        await("it asks for a token", () -> browser.findElement(By.id("token")).isDisplayed());
        assertThat(text("error")).isEmpty();
    }

    /** What a person sees of it, which is nothing if it is hidden. */
    static String text(String id) {
        return browser.findElement(By.id(id)).getText();
    }

    static WebElement ridersDot() {
        return browser.findElement(By.cssSelector("#map [title='Vehicle 5']"));
    }

    static File onPath(String program) {
        return Stream.of(System.getenv("PATH").split(File.pathSeparator))
                .map(folder -> new File(folder, program))
                .filter(File::canExecute)
                .findFirst()
                .orElseThrow(() -> new AssertionError(program + " is not on the PATH"));
    }
}
