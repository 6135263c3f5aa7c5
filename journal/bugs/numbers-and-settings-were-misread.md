# Padded numbers were read as octal, and other settings were misread

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** A fence with leading zeros was given to `restore --above-fence`, and the new fences were lower. `1,5GiB` meant 15 GiB, and settings after a `---` in the file were ignored.

**Cause.** The libraries that read flags, sizes and YAML do so by default.

**Fix.** Leading zeros mean nothing in any integer flag or list of integers. A second document is refused, and so is a comma in a size that has a unit.
A first rule allowed a comma before three digits, and still read `1,250GiB` as 1250 GiB. `rowlock bench` had a reader of sizes of its own, which is gone.

**Cost.** A size such as `2,048MiB` must lose its comma.

**Test.** `TestAValueIsReadAsItWasMeantOrRefused` in `internal/flagvalue`, and `TestAFlagBeatsTheEnvironmentWhichBeatsTheFile` in `cmd/rowlock`.
