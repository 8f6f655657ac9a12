# A FUSE request timeout aborted a device that waits

Found by reading, and checked against the kernel's `init_server_timeout`: the timeout is the server's value or else `fs.fuse.default_request_timeout`, capped by
`fs.fuse.max_request_timeout`. It is fixed at `FUSE_INIT`, and an expired request aborts the whole connection. So the default was as harmful as the maximum.

**Fix.** No value means "never", and a resend keeps a request's age. A maximum therefore refuses the attach with the cause. A default is overridden by the largest value, 65,535 s.

**Test.** `TestRequestTimeoutIsOverriddenOrRefused` covers the decision. The sysctls apply to the whole machine, so no test sets them. Once, a build that sent 15 s had its
stalled device aborted, which shows that the kernel reads the field.
