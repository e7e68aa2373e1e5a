# A host name with a final dot gets a certificate that is not valid for that host

**Status: open.**

**Found by.** A trial of small inputs at a5bef346.

**How it showed.** The certificate for `a.example.:7000` names `a.example.`, and is refused for `a.example`. Go accepts it only for a name that is spelled with the dot too.

**Cause.** `serverTemplate`, in internal/server/pki, copies the name as it is, but a certificate's names have no final dot.

**Possible fix.** None has been tried. Drop the dot there.

**Test.** `TestAHostWithAFinalDotGetsAValidCertificate`, in internal/server/pki/final_dot_test.go, is expected to fail.
