# A dataset of 0.3.0 was not restored because its scale had become ambiguous

Found by an independent test of the readers. After the loss of both copies, the site inferred the value scale again, and
the stricter rules refused values that 0.3.0 had accepted.

A restore now uses the registered scale. `site prepare` under the same name uses it if the scale is ambiguous and the
content is unchanged. The command that is suggested after a withdrawal states it. Test:
`tests/site/storage/test_registered_scale.py`.
