# The dashboard is a client

**Problem.** A web page and metrics must be on loopback or behind credentials. All of what follows is reasoning.

| Option | Against it |
| --- | --- |
| Each node serves its own metrics | A second port on 600 machines, and a web server in heaps of 64 MiB. On loopback nothing could scrape them; elsewhere they need passwords or certificates of their own. |
| The leader serves the page | Its address changes at a failover, and the page goes when it is most wanted. |
| A client serves both, on loopback | One more process to run. Its charts start when it does. |

The third needs no new kind of credentials, and goes on saying what it last saw when the cluster is down. It inspects at
a fixed pace, however many pages and scrapers there are.

**Loopback is not enough against a browser.** A hostile site can point its own name at 127.0.0.1, so the `Host` header
must be one of loopback's names. Programs supply exception messages and result files, so the page builds only text
nodes, forbids inline scripts, and serves every result as an attachment. `DashboardTest` opens it in Chromium while a
program throws markup at it.

**Micrometer** expects meters that live as long as the process, but nodes, runs and classes come and go. Each scrape
fills a new registry from the latest inspection, rather than tracking which series to delete.

**Left open.** Any user of the same machine can read the page.
