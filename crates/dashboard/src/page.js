// Every page works without this. It keeps figures fresh, and reads a chosen receipt into the form.

const REFRESH_MS = 3000;

async function refresh() {
  const gone = document.getElementById("gone");
  try {
    if (!document.hidden && getSelection().isCollapsed) {
      const html = await (await fetch(location.href)).text();
      const fresh = new DOMParser().parseFromString(html, "text/html").getElementById("live");
      const live = document.getElementById("live");
      // A click is lost if its link is replaced while the button is down.
      if (!live.matches(":active") && !live.isEqualNode(fresh)) live.replaceWith(fresh);
      gone.hidden = true;
    }
  } catch {
    gone.hidden = false;
  }
  setTimeout(refresh, REFRESH_MS);
}

if (document.getElementById("live")) setTimeout(refresh, REFRESH_MS);

document.getElementById("file")?.addEventListener("change", async ({ target }) => {
  document.getElementById("receipt").value = await target.files[0].text();
  target.form.submit();
});
