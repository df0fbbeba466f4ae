"""What a person sees on the dashboard. tests/network/dashboard.rs starts it, and runs these."""

import json
import os
import shutil
import signal
import unittest
from pathlib import Path

from selenium import webdriver
from selenium.common.exceptions import TimeoutException, WebDriverException
from selenium.webdriver.common.action_chains import ActionChains
from selenium.webdriver.common.by import By
from selenium.webdriver.support.wait import WebDriverWait

PATIENCE_S = 120


class Browser(unittest.TestCase):
    def setUp(self):
        options = webdriver.ChromeOptions()
        options.binary_location = shutil.which("chromium")
        options.set_capability("goog:loggingPrefs", {"browser": "SEVERE"})
        for flag in ["headless", "disable-gpu", "disable-background-networking", "disable-component-update", "window-size=1280,1200"]:
            options.add_argument(f"--{flag}")
        if os.geteuid() == 0:
            options.add_argument("--no-sandbox")
        self.browser = webdriver.Chrome(options, webdriver.ChromeService(shutil.which("chromedriver")))
        self.addCleanup(self.browser.quit)

    def tearDown(self):
        # An outside asset would be refused by the page's own policy, and show here.
        self.assertEqual(self.browser.get_log("browser"), [])

    def open(self, path=""):
        self.browser.get(os.environ["DASHBOARD"] + path)

    def texts(self, selector):
        script = "return [...document.querySelectorAll(arguments[0])].map(it => it.innerText)"
        return self.browser.execute_script(script, selector)

    def until(self, holds):
        """Parts of a page are replaced as it refreshes, so a step may have to be tried again."""
        try:
            WebDriverWait(self.browser, PATIENCE_S, ignored_exceptions=[WebDriverException]).until(lambda _: holds())
        except TimeoutException:
            self.fail(f"waited in vain at {self.browser.current_url}, which shows {self.texts('body')}")

    def until_shown(self, selector, words):
        self.until(lambda: words in " ".join(" ".join(self.texts(selector)).split()))

    def follow(self, link):
        self.until(lambda: self.browser.find_element(By.LINK_TEXT, link).click() or True)

    def screenshot(self, name):
        self.browser.save_screenshot(f"{os.environ['SCREENSHOTS']}/dashboard-{name}.png")


class Living(Browser):
    def check(self, path):
        self.open("receipt")
        self.browser.find_element(By.ID, "file").send_keys(str(Path(path).resolve()))

    def homes_now(self) -> str:
        """A receipt's page shows one moment and never refreshes, so each look must send it again."""
        self.check("receipt")
        self.until_shown("#verdict", "/<b>plates.fits (900.0 kB) was saved")
        return " ".join(" ".join(self.texts("#homes")).split())

    def test_1_a_receipt_is_valid_and_a_changed_one_is_not(self):
        self.until(lambda: "passing " + Path("holder").read_text()[:16] in self.homes_now())
        self.screenshot("receipt")

        forged = json.loads(Path("receipt").read_text())
        forged["certificates"][0]["statement"]["ends"] += 1
        Path("forged").write_text(json.dumps(forged))
        self.check("forged")
        self.until_shown("#verdict", "Not valid: a certificate was not signed by this network")
        self.check("holder")
        self.until_shown("#verdict", "Not valid: this is not a receipt")

    def test_2_a_nodes_pay_adds_up_to_its_earnings(self):
        self.open("nodes/" + Path("holder").read_text().split()[0])

        def adds_up():
            earnings, *pay = (int(text.replace(",", "")) for text in self.texts("dl + dl .figure:first-child dd, #history td:last-child"))
            return earnings > 0 and earnings == sum(pay)

        self.until(adds_up)
        self.until_shown("#history td", " UTC")
        self.until_shown("#bandwidth", "Mbit/s")
        self.until_shown(".figure", "Expected pay a day")

    def test_3_a_dead_node_shows_without_reloading(self):
        key, pid = Path("holder").read_text().split()
        self.open()
        self.until_shown(".figure", "Nodes 6 Silent nodes 0")
        os.kill(int(pid), signal.SIGKILL)
        self.until_shown(".figure", "Silent nodes 1")
        self.until(lambda: self.texts("#windows .strip .bad"))
        self.until(lambda: self.texts("#repair td")[-1] != "0")
        self.screenshot("network")

        self.follow("Nodes")
        self.until_shown("tr:nth-child(2)", f"{key[:16]} silent")
        self.follow(key[:16])
        self.until_shown("#history", "failed")
        self.until_shown("#faults", "no proof came in time")
        self.until_shown("#faults", "of collateral taken")
        self.screenshot("node")

    def test_4_with_every_node_dead_nothing_is_shown_as_proved(self):
        for pid in Path("other nodes").read_text().split():
            os.kill(int(pid), signal.SIGKILL)
        self.open()
        self.until_shown("#unproven", "nothing is being proved")
        self.until_shown(".figure", "Silent nodes 6")
        self.check("receipt")
        self.until_shown("#homes", "nothing shows that it is kept")
        self.assertNotIn("passing", self.texts("#homes")[0])


class FullSize(Browser):
    def test_a_click_is_not_lost_when_the_page_refreshes_under_it(self) -> None:
        def refreshes() -> int:
            return self.browser.execute_script("return performance.getEntriesByType('resource').filter(it => it.initiatorType == 'fetch').length")

        self.open()
        self.until(lambda: ActionChains(self.browser).click_and_hold(self.browser.find_element(By.LINK_TEXT, "region-7")).perform() or True)
        before = refreshes()
        self.until(lambda: refreshes() >= before + 3)
        ActionChains(self.browser).release().perform()
        self.until_shown("#live", "200 nodes")

    def test_the_dark_region_comes_first_and_any_node_can_be_found(self):
        self.open()
        self.until_shown(".figure", "Short of three replicas 4,000,000 Nodes 3,000 Silent nodes 200")
        self.until_shown("#regions tr:nth-child(2)", "region-7 0 of 200 4,000,000")
        self.until_shown("#repair", "hours left, at the present pace")
        self.assertEqual(len(self.texts(".map a")), 3000)
        self.screenshot("full-size")

        self.follow("<img src=x>&y")
        self.until_shown("#live", "200 nodes")
        first_page = self.texts("td .key")
        self.follow("Next")
        self.until_shown(".pages", "Previous")
        self.assertEqual(len(set(first_page + self.texts("td .key"))), 100)

        search = self.browser.find_element(By.NAME, "words")
        search.clear()
        search.send_keys("node-2999.\n")
        self.until_shown("#live", "1 node,")
