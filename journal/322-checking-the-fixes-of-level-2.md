# 322
