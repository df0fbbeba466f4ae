# The shipped proxy is HAProxy

**The problem.** The shipped nginx site [went on using a gateway that answered 503](bug-commands-failed-behind-nginx.md). With one of two gateways cut off from its database, half of all requests failed, and a listing by s5cmd could wait there for an hour.

| option | why not |
|---|---|
| Have nginx count a 503 as a failure | One tenant's `SlowDown` would take sound gateways out, and nginx would send the request again |
| Have an unready gateway close its port | In a halt none is ready, and reads would stop too |
| Active checks in nginx | Its free edition has none |

**The choice.** `deploy/haproxy.cfg` checks `/_ready` each second, and uses all the gateways while none is ready. It tries another gateway only if it could not connect. It does not cut the requests at a gateway that becomes unready, since one that is stopping still finishes its writes.

HAProxy sends header names in lower case, which samtools cannot bear, so the file restores S3's spelling.

**The cost.** A gateway's addresses are listed twice. Requests still reach a gateway for about two seconds after it has become unready, and a listing by s5cmd that arrives then waits there until that gateway recovers or the hour is over. While none is ready, some reads may go to a gateway that refuses them.

**The tests** are in `tests/network/proxy.rs`. One also runs our commands behind the old nginx site, which is kept in `tests/nginx.conf`. conda-forge has no HAProxy and Debian's package starts a service, so the test command only unpacks that package.
