"""What a lab manages on its page. tests/network/dashboard.rs starts a network, and runs these."""

import re
from pathlib import Path
from typing import Any

import dashboard
import lab_page
from botocore.exceptions import ClientError
from lab import client
from selenium.webdriver.common.by import By


class Office(dashboard.Browser):
    sign_in: Any = lab_page.LabPage.sign_in

    def click(self, selector: str) -> None:
        self.until(lambda: self.browser.find_element(By.CSS_SELECTOR, selector).click() or True)

    def issue(self, **fields: str) -> None:
        self.until(lambda: self.texts("#issue"))
        for name, value in fields.items():
            self.browser.execute_script("arguments[0].value = arguments[1]", self.browser.find_element(By.NAME, name), value)
        self.click("#issue button")

    def test_a_lab_issues_and_revokes_a_key(self) -> None:
        hostile = "<img src=x onerror=alert(1)>"
        self.sign_in()
        self.follow("Access keys")
        self.issue(name=hostile, bucket="lab", prefix="run 1", until="2001-01-01")
        self.until_shown("#trouble", "in the future")
        self.issue(until="2999-01-01")
        self.until_shown("#issued", "AWS_SECRET_ACCESS_KEY")
        key = re.findall(r"KEY\w*=(\w+)", self.texts("#issued pre")[0])
        self.assertEqual(self.texts("#keys tr:last-child td"), [key[0], hostile, "read-only", "s3://lab/run 1/", "2999-01-01 23:59 UTC", "Revoke"])
        self.assertEqual(self.texts("#view img"), [])
        self.screenshot("lab-keys")
        self.assertEqual(client(key).head_object(Bucket="lab", Key="run 1/file")["ContentLength"], 10_000)

        self.sign_in(key)
        self.until_shown("#buckets", "lab")
        self.assertEqual(self.texts(".pages a"), [])
        self.follow("lab")
        self.until(lambda: self.texts(".file bdi") == ["file"])
        self.assertEqual(self.texts("#view h1 a"), ["run 1/"])

        self.sign_in(fragment="#view=keys")
        self.click(".revoke")
        self.browser.switch_to.alert.dismiss()
        client(key).head_bucket(Bucket="lab")
        self.assertEqual(self.texts("#issued"), [])
        self.click(".revoke")
        self.browser.switch_to.alert.accept()
        self.until(lambda: len(self.texts("#keys .key")) == 1)
        self.assertRaisesRegex(ClientError, "403", client(key).head_bucket, Bucket="lab")
        self.assertEqual(["status of 400" in it["message"] for it in self.browser.get_log("browser")], [True])

    def test_a_lab_reads_its_statement_and_downloads_it(self) -> None:
        self.sign_in()
        self.follow("Statement")
        self.follow("All months")
        self.until_shown("#view h1", "for all months")
        credits, euros = (sum(float(it.replace(",", "")) for it in self.texts(f".total td:nth-child({n})")) for n in [2, 3])
        self.assertEqual((credits, euros), (lab_page.GIVEN["spent"], 2 * credits))
        self.screenshot("lab-statement")

        self.browser.execute_cdp_cmd("Browser.setDownloadBehavior", {"behavior": "allow", "downloadPath": str(Path.cwd())})
        self.click(".csv")
        file = Path("statement-all.csv")
        self.until(lambda: file.exists() and file.stat().st_size)
        self.assertEqual(file.read_bytes().decode(), lab_page.GIVEN["csv"])

        self.sign_in(fragment="#view=statement&period=2001-01")
        self.follow("Previous month")
        self.until_shown("#view", "for 2000-12")
        self.until_shown("#view", "No charges")
