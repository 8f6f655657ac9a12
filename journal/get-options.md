# The options of a get are a parameter

Three options of a get were context values: background, cache bypass and the absence check. A signature did not show whether they applied,
and a lost absence check makes a get wait for as long as a holder is down.

| Option | Result |
|---|---|
| `Reader.WithOptions`, which returns a bound reader | Not built. Each wrapper must keep the optional interfaces (prefetch, asynchronous gets, remote lookups), and a type that embeds a reader silently loses its own `GetMany`. |
| **`pool.GetOptions` as a parameter, like `PutOptions`** | The compiler finds every get. `tail.Image`, `timeindex.Change` and `WithGetOptions` of a store or view carry the options to the page reads. |

A view is copied only for a read that cannot use cached pages alone. A publisher clears the options that it opened its index with,
because the check of a superseded root would end every later wait.

To find missed sites, a temporary build kept the options in the context as well, wherever they pass through other functions, and logged each get
and page read at which the two differed. The unit tests and 32 simulation seeds showed no option lost outside test fixtures.
