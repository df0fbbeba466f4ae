"""A page on another site that reads a published data set. tests/network/access.rs runs this."""

import http.server
import os
import threading

from dashboard import Browser
from lab import ENDPOINT, client, send

# A browser sends a plain range at once, and asks first about a range from the end.
FETCH = """
const [url, range, done] = arguments;
fetch(url, {headers: {Range: range}, cache: "no-store"}).then(
    async it => done([it.status, it.headers.get("Content-Range"), [...new Uint8Array(await it.arrayBuffer())]]),
    () => done("blocked"));
"""


class Page(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200)
        self.send_header("Content-Type", "text/html")
        self.end_headers()
        self.wfile.write(b"<title>A viewer</title>")


class Viewer(Browser):
    def tearDown(self):
        """The browser logs each request that it blocks, and some here are meant to be."""

    def site(self):
        server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Page)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        return f"http://127.0.0.1:{server.server_port}"

    def fetch(self, site, url, wanted):
        self.browser.get(site)
        return self.browser.execute_async_script(FETCH, url, f"bytes={wanted}")

    def test_a_page_reads_ranges_once_its_origin_is_allowed(self):
        s3, ours, theirs, data = client(), self.site(), self.site(), os.urandom(3_000_000)
        s3.create_bucket(Bucket="sky")
        s3.put_object(Bucket="sky", Key="map.fits", Body=data)
        s3.put_bucket_acl(Bucket="sky", ACL="public-read")
        url = f"{ENDPOINT}/sky/map.fits"
        self.assertEqual(self.fetch(ours, url, "0-9"), "blocked")

        rule = {"AllowedOrigins": [ours], "AllowedMethods": ["GET"], "AllowedHeaders": ["Range"], "ExposeHeaders": ["Content-Range"]}
        s3.put_bucket_cors(Bucket="sky", CORSConfiguration={"CORSRules": [rule]})
        middle = [206, "bytes 2000000-2000099/3000000", list(data[2_000_000:2_000_100])]
        end = [206, "bytes 2999990-2999999/3000000", list(data[-10:])]
        self.assertEqual([self.fetch(ours, url, it) for it in ["2000000-2000099", "-10"]], [middle, end])
        self.assertEqual([self.fetch(theirs, url, it) for it in ["0-9", "-10"]], ["blocked"] * 2)

        s3.put_bucket_acl(Bucket="sky", ACL="private")
        self.assertEqual(self.fetch(ours, url, "-10"), "blocked")
        # The page would be told the same of a file that was sent without CORS headers.
        self.assertEqual(send("GET", url), (403, "AccessDenied"))
        presigned = s3.generate_presigned_url("get_object", {"Bucket": "sky", "Key": "map.fits"})
        self.assertEqual(self.fetch(ours, presigned, "-10"), end)

    def test_a_published_page_runs_no_script_in_the_gateway_s_origin(self):
        s3, page = client(), b"<title>inert</title><script>document.title = 'ran'</script>"
        s3.create_bucket(Bucket="pages", ACL="public-read")
        s3.put_object(Bucket="pages", Key="index.html", Body=page, ContentType="text/html")
        self.browser.get(f"{ENDPOINT}/pages/index.html")
        self.assertEqual(self.browser.title, "inert")
