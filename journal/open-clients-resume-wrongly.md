# Two stock clients take up a broken download wrongly

**Open. Found by** an independent tester, a model, who restarted the gateway during two downloads. Both clients exited 0.

| client | what it gave | why |
|---|---|---|
| AWS CLI 1, `s3 cp s3://… -`, for a file under 8 MiB | The start of the file, and then the whole file | It asks again from the first byte, and cannot take back what it has sent down the pipe |
| `s3cmd get`, if the key was overwritten meanwhile | The start of one version and the end of the other, with a warning | It asks for the rest with a bare `Range`, and no `If-Range` or version |

**The cause** is in the clients. Each of the gateway's answers is right for its request, and its only part is the break: it cuts downloads 3 s after it has finished its writes. We found no way for it to prevent this.

| option | why not |
|---|---|
| Let downloads finish before a stop | A stop needs some bound, and one slow reader would keep a lone gateway out of service until then. A crash or a broken link does the same harm: the tests show both faults with a gateway that never stops |
| Refuse the second request | It looks like any first one, and reaches a new process or another gateway. To refuse every bare range of a key that was overwritten would fail right reads |
| End the body in a way that the client does not retry | A body that is cut short is what it retries. Filling it up with false bytes would give those to every client that checks no checksum |

We judged these by reading, and built none. [The guide](../docs/guides/clients.md#the-clients-own-faults) says how to avoid both faults.

**The tests** are expected to fail: `the_aws_cli_pipes_a_file_once_although_its_download_breaks` and `s3cmd_gets_one_version_although_its_download_breaks_after_an_overwrite`.
