# Padded numbers were read as octal, and other settings were misread

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** A fence with leading zeros was given to `restore --above-fence`, and the new fences were lower. `1,5GiB` meant 15 GiB, and settings after a `---` in the file were ignored.

**Cause.** The libraries that read flags, sizes and YAML do so by default.

**Fix.** Leading zeros mean nothing in any integer flag. A decimal comma and a second document are refused.

**Cost.** None.

**Test.** `TestANumberIsReadAsItWasMeantOrRefused` and `TestAFlagBeatsTheEnvironmentWhichBeatsTheFile` in `cmd/rowlock`.
