# 900. Where the time goes beside vessel control
