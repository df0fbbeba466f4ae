"""What a lab sees on its gateway's page. tests/network/dashboard.rs starts a network, and runs these."""

import json
import os
import signal
import time

from selenium.webdriver.common.by import By

import dashboard
from lab import ENDPOINT, KEY, at_once, client, send, signed

GIVEN = json.loads(os.environ["GIVEN"])
HOSTILE = ["<img src=x onerror=alert(1)>", '"><script>alert(1)<', "a&amp;b", "photo\u202egpj.exe"]
ODD_FOLDER = "run #1 (é+%20&after=z)'*/"
TRAP = b"<title>safe</title><script>document.title = 'ran'</script>"


def date(seconds):
    return time.strftime("%F", time.gmtime(seconds))


# Each sector has a term of its own, and they open within minutes of each other.
END_DATES = {date(GIVEN["ends_s"] + slack_s) for slack_s in [-3600, 3600]}


class LabPage(dashboard.Browser):
    @classmethod
    def setUpClass(cls):
        s3 = client()
        s3.create_bucket(Bucket="survey")
        s3.create_bucket(Bucket="published", ACL="public-read")
        assert send("PUT", "/published?renewal=off", signed("PUT", "/published?renewal=off"))[0] == 200
        keys = HOSTILE + ["plates.fits"] + [f"{ODD_FOLDER}{n:02}" for n in range(51)]
        at_once(lambda key: s3.put_object(Bucket="survey", Key=key, Body=b"data"), keys)
        s3.put_object(Bucket="published", Key="trap.html", Body=TRAP, ContentType="text/html")
        s3.put_object(Bucket="published", Key="trap.js", Body=b"document.title = 'ran'", ContentType="text/javascript")

    def sign_in(self, key=KEY, fragment=""):
        self.browser.get("about:blank")
        self.browser.get(f"{ENDPOINT}/_lab{fragment}")
        self.browser.find_element(By.ID, "key-id").send_keys(key[0])
        self.browser.find_element(By.ID, "secret").send_keys(key[1] + "\n")

    def expect_complaints(self, words):
        log = self.browser.get_log("browser")
        self.assertTrue(log and all(words in line["message"] for line in log), log)

    def until_proofs_are(self, words):
        def holds():
            shown = set(self.texts(".proofs"))
            if shown != {words}:
                self.browser.find_element(By.CSS_SELECTOR, "p:last-child > .again").click()
            return shown == {words}

        self.until(holds)

    def test_1_it_shows_the_credit_the_buckets_and_each_files_proofs_and_end(self):
        self.sign_in()
        self.until_shown("#buckets", "survey")
        self.assertRegex(self.texts("#buckets")[0], r"published\s.*\spublic\s+not renewed\s+survey\s.*\sprivate\s+renewed")
        balance, lasts = self.texts("#credit dd")[:2]
        self.assertGreater(int(balance.replace(",", "")), 0)
        self.assertRegex(lasts, r"^(\d{4}-\d\d-\d\d|beyond 9999)$")
        self.assertNotIn(lasts, END_DATES)
        self.assertEqual(self.texts("#short"), [])
        self.screenshot("lab")

        self.follow("survey")
        self.until_proofs_are("3 of 3 proven")
        spelt = [name.replace("\u202e", r"\u{202e}") for name in sorted(HOSTILE + ["plates.fits"])]
        self.assertEqual(self.texts(".file bdi"), spelt)
        self.assertEqual(self.texts("#view img, #view script"), [])
        self.assertEqual([ends in END_DATES for ends in self.texts(".ends")], [True] * len(spelt))
        self.screenshot("lab-files")

        self.follow(ODD_FOLDER)
        self.until(lambda: len(self.texts(".file")) == 50)
        self.follow("Next")
        self.until(lambda: self.texts(".file bdi") == ["50"])

        self.until_proofs_are("3 of 3 proven")
        self.browser.execute_script("const later = Date.now() + 61000; Date.now = () => later")
        self.until(lambda: self.browser.find_element(By.ID, "outdated").is_displayed())
        self.assertEqual(self.texts(".proofs .good"), [])
        kept = "return [localStorage.length, sessionStorage.length, document.cookie, document.getElementById('secret').value]"
        self.assertEqual(self.browser.execute_script(kept), [0, 0, "", ""])

    def test_2_a_key_sees_no_more_than_its_scope(self):
        self.sign_in(GIVEN["reads_survey"])
        self.until(lambda: self.texts("#buckets a") == ["survey"])
        self.assertEqual(self.texts("#credit"), [])
        for key, fragment, why in [
            (GIVEN["reads_survey"], "#bucket=published", "not for published"),
            (GIVEN["writes"], "", "write-only"),
            (GIVEN["poor"], "#bucket=survey", "no such bucket"),
            ((KEY[0], "wrong"), "", "check the secret access key"),
        ]:
            self.sign_in(key, fragment)
            self.until_shown("#trouble", why)
            self.assertEqual(self.texts("#view *"), [])
        self.assertTrue(self.browser.find_element(By.ID, "sign-in").is_displayed())
        unsigned = "fetch('/published?overview').then(it => arguments[0](it.status))"
        self.assertEqual(self.browser.execute_async_script(unsigned), 403)
        self.expect_complaints("the server responded with a status of 40")

    def test_3_with_no_credit_files_last_for_their_term_and_signing_out_is_final(self):
        self.sign_in(GIVEN["poor"])
        self.until(lambda: self.texts("#credit"))
        self.assertEqual(self.texts("#credit dd")[0], "0")
        self.assertTrue(date(time.time()) < self.texts("#credit dd")[1] <= max(END_DATES))
        self.follow("lab")
        self.until(lambda: self.texts(".file bdi") == ["priced"])
        self.follow("Sign out")
        self.browser.back()
        self.until(lambda: self.browser.find_element(By.ID, "sign-in").is_displayed())
        self.assertEqual(self.texts("#view *"), [])

    def test_4_no_public_file_runs_as_the_pages_origin(self):
        self.sign_in()
        load = """const script = document.createElement('script');
                  script.onerror = script.onload = () => arguments[0](document.title);
                  script.src = '/published/trap.js'; document.head.append(script)"""
        self.assertNotEqual(self.browser.execute_async_script(load), "ran")
        self.expect_complaints("Content Security Policy")
        self.browser.get(f"{ENDPOINT}/published/trap.html")
        self.assertEqual((self.browser.title, self.browser.execute_script("return origin")), ("safe", "null"))
        self.browser.get_log("browser")

    def test_5_a_dead_node_shows_and_with_all_dead_nothing_is_proven(self):
        self.sign_in(fragment="#bucket=survey")
        first, *others = GIVEN["nodes"]
        os.kill(first, signal.SIGKILL)
        self.until_proofs_are("2 of 3 proven")
        self.screenshot("lab-at-risk")
        for pid in others:
            os.kill(pid, signal.SIGKILL)
        self.until_proofs_are("unproven")
        self.until_shown("#unproven", "nothing is being proved")
